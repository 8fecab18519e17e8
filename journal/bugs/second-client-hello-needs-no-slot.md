# A stranger's second ClientHello gets round the bound on handshakes

**How it showed.** By reading, and then in a test. It was not tried on a cluster.

**Cause.** A handshake's slot ended with the node's first write. If the ClientHello has no key share that the node wants, that write only asks for another. The key exchange and the signature then ran outside the slots, on a curve of the stranger's choosing.

**Fix.** From such a request until its answer, TLS works only while it has a slot. The slot is given up for each read and write, and the guest gains no time by it.

**Test.** `TestASecondClientHelloIsAnsweredInASlot`.
