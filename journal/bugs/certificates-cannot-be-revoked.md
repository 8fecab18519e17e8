# A certificate cannot be revoked

Status: open.

**Open.**

**How it shows.** A review found it. A stolen certificate works until it expires, or its authority is replaced. Without `--certs`, anyone who reaches a node is trusted as a node.

**Cause.** There is no list of refused certificates.

**What was tried.** [Connections](connection-outlives-its-certificate.md) and [links](link-outlives-its-certificate.md) now end with their certificate or its authority, so changing the authority disowns one without a restart.
A list of refused serial numbers would be a new feature, with a file and a command of its own, and was not built.

**Test.** `TestARevokedCertificateIsRefused`, which is expected to fail. No command revokes one, so it puts a standard list beside `ca.crt`.
