# The Go client kept a connection that was acknowledged but never answered

**How it showed.** A proxy between a client and the nodes wedged its connections, and passed new ones. The client was not served for the 30 s that this lasted.

**Cause.** The router dialed a node only if its connection had closed. It kept a silent one, as the first to hear of a recovery. Only TCP would close that, and TCP was content.

**Fix.** After a second of unbroken silence it dials beside the old connection, with the usual backoff. It changes over if the old one has still said nothing 100 ms after the new one has answered.
The old one is not simply closed, since on a slow link late answers are the only kind. At a node with very many clients the second is longer, as the other waits are.

**Cost.** A paused node is dialed by the clients that need it.

**Test.** `TestAConnectionThatSticksIsReplaced`.
