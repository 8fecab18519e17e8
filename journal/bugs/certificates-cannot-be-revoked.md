# A certificate cannot be revoked

**How it shows.** A review found it. A stolen certificate works until it expires, or its authority is replaced. Without `--certs`, anyone who reaches a node is trusted as a node.

**Cause.** There is no list of refused certificates.

**What was tried.** [Connections](connection-outlives-its-certificate.md) and [links](link-outlives-its-certificate.md) now end with their certificate or its authority, so changing the authority disowns one without a restart.

**Fix.** `drover certs revoke NAME` writes a standard revocation list beside `ca.crt`, and nodes poll it with their other files.

| Choice | The other way | Why not |
|---|---|---|
| A file, copied as passwords are | A list in the system range | The command would need a running planner and a sound admin's certificate, and a thief with a node's certificate could edit the list. Go clients would never see it |
| X.509's format | A list of serial numbers | Other authorities already write the first |
| Every certificate that the name has had | Only the one in its directory | A renewal replaces that, and the stolen one may be last year's. So the authority records each serial number. 0.2.0 did not, hence `--serial` |
| A running node only adds to what it refuses | The file is the truth | A half-copied or older list would let the thief back in |

**Cost.** A node that has not been given the file still admits the certificate.

**Tests.** `TestARevokedCertificateIsRefused`, which was an expected failure, and those of `revoke_test.go`.
