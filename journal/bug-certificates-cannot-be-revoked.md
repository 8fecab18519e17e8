# A certificate cannot be revoked

**Open.**

**How it shows.** A review found it. A stolen certificate works until it expires. If it is a node's, the links that it has opened for Raft and heartbeats work on after that. Without `--certs`, anyone who reaches a node is trusted as a node.

**Cause.** There is no list of refused certificates, and a link between nodes is judged only in its handshake.

**What was tried.** Other connections now [end with their certificate](bug-connection-outlives-its-certificate.md). Links do not, since one missed renewal would then stop every range at the same moment.
A list of refused serial numbers, checked on open connections as passwords are, was not yet tried.

**Test.** `TestALinkEndsWithItsCertificate` and `TestARevokedCertificateIsRefused`, which are expected to fail. No command revokes one, so the second puts a standard list beside `ca.crt`.
