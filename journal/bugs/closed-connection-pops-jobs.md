# A connection that its node had closed still popped jobs

**Who found it.** An independent test of access rules.

**How it showed.** Five workers waited in `BLPOP`. Their certificate expired, the node closed their connections, and they connected again. Ten seconds later `INFO` still counted the five old pops.
Of ten confirmed jobs, five reached nobody, in 4 runs of 4. A revocation did the same in 3 of 3, and a `SET` behind the pop then overwrote a later write in 2 of 3.

**Cause.** The watch on the certificate closed the socket, and not the connection's account, which is what a port asks. A blocked pop reads nothing, so its reader never met the closed socket.
It does ask the kernel whether the peer has closed, but that call fails on a closed descriptor, and the failure passed for "no".

**Fix.** `Account.end` closes the account and then the socket. The watch uses it, as an eviction's timer does. Every other close in package `quota` already took the account first.
`PeerClosed` is also true for a closed descriptor, which covers the port's own closes. Either change alone ends this case.

**Cost.** None.

**Test.** `TestAConnectionThatLosesItsCertificateEndsItsWork` lost its job before.
