# A certificate cannot be revoked, and its connections outlive it

**Open.**

**How it shows.** A stolen certificate works until it expires, and a connection that it opened works on after that. Without `--certs`, anyone who reaches a node is trusted as a node.

**Cause.** There is no list of refused certificates, and one is judged only in the handshake.

**What was tried.** A list of refused serial numbers, checked on open connections as passwords are, was not yet tried.

**Test.** `TestAConnectionEndsWithItsCertificate`, which is expected to fail. There is no command to revoke one, so no test shows that part.
