# A stranger's hoarded handshakes stop a node

**How it showed.** In an independent check, a client with no credential began 5,000 TLS 1.2 handshakes on the curve P-521, and then sent all their second flights at once. Another client's write took 1.4 s.
That can be repeated every few seconds, and a node with more `--memory` admits more such connections.

**Cause.** Only the answer to a ClientHello needed a slot. In TLS 1.2 the check of certificates and the dearer half of the key exchange come later, and ran for all connections at once.

**Fix.** They wait for a slot too. The slowest write then took 0.26 s. In TLS 1.3 the key exchange is part of the first answer.

**Cost.** In a flood, a client that uses TLS 1.2 waits for its turn twice.

**Test.** `TestBothFlightsOfTLS12AreAnsweredInASlot`.
