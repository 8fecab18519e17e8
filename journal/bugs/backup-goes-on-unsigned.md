# A backup fails for good when its credentials are away for a moment

**Found by** a study of 0.4.0, which replayed other stores' bug reports.

**How it showed.** The stand-in that hands out a role's credentials answered 503 for 5 s. Three requests went to S3 unsigned, and the backup ended with "S3 says AccessDenied". The same outage of S3 itself did no harm.

**Cause.** The library's chain of providers drops their errors, and returns an anonymous value. It renews at 80% of the credentials' life, so the old ones would still have worked.

**Fix.** A chain of our own keeps the last credentials until they expire, and tries to renew them every 10 s. After that the provider's error is a temporary one. The same holds before the first answer, if the environment names a role.

**Limit.** If a machine's own role does not answer at the node's very first request, that looks like having none, and the backup fails at its start.

**Tests.** `TestS3OutlastsAnOutageOfTheCredentials` failed before. See also `TestCredentialsThatCannotBeRenewedAreUsedUntilTheyExpire`.
