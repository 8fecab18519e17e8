# A needed link that begins to lose large packets both ways silences its ranges for 5 to 6 s

**How it showed.** An independent tester of [the fix for such a link](bug-one-link-loses-large-packets.md) reversed the order of its faults. One real node of three was dead already
when the link between the others began to drop packets of over 1,400 bytes, both ways, under writes of 3 KB. The longest gap was 5.1 or 6.1 s in five runs of five, where 5 s is promised.
Writes then went on over the faulty link, and no count was wrong. Without that fix they stayed down until the link was mended.

**Cause.** The two nodes share one connection, and each turns to small packets only once its own end has timed out. `ss` showed one end stuck for 2.2 s, and then the other end of the new connection for 2.2 s more.
The second node had had nothing stuck on the first connection. The ranges served 1 to 2 s after the second timeout.

**What was tried.** Nothing yet. The second node could take the replacement of the connection for a timeout, but a restart or a mended partition looks the same, and small packets halve what an overloaded link carries.
The node that has timed out should say so when it dials, which changes the handshake.

**Test.** `TestOneTimeoutNarrowsALinkBothWays`, which is expected to fail.
