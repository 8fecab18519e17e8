# A needed link that begins to lose large packets both ways silenced its ranges for 5 to 6 s

**How it showed.** An independent tester of [the fix for such a link](one-link-loses-large-packets.md) reversed the order of its faults. One real node of three was dead already
when the link between the others began to drop packets of over 1,400 bytes, both ways, under writes of 3 KB. The longest gap was 5.1 or 6.1 s in five runs of five, where 5 s is promised.
Writes then went on over the faulty link, and no count was wrong. Without that fix they stayed down until the link was mended.

**Cause.** The two nodes share one connection, and each turned to small packets only once its own end had timed out. `ss` showed one end stuck for 2.2 s, and then the other end of the new connection for 2.2 s more.
The second node had had nothing stuck on the first connection. The ranges served 1 to 2 s after the second timeout.

**Fix.** A node whose connection times out while the peer's heartbeats arrive says so in its handshakes of the next 2 s, whichever node dials. The peer then turns to small packets on the same terms as after a timeout of its own:
only while some node is in trouble, or it awaits a trial. It learns this before it sends anything on the new connection. The news holds it to no trial, since it says nothing of its own packets.
The mere replacement of a connection would not do as a sign, since a restart or a mended partition looks the same.

**Cost.** `Hello` and `Welcome` have one more field at their ends, which is left out when unused. It needs no gate, since 0.1.0 ignores it. Such a node never turns to small packets, so a link to it stays jammed, as before.
While a node is down, a link that has jammed one way only, or in an overload, now carries small packets both ways.

**Test.** `TestOneTimeoutNarrowsALinkBothWays`, `TestAJamIsAlsoToldToANodeThatDials` and `TestAPeersTimeoutNarrowsALinkAndCallsForNoTrial`.
On real nodes, with the faults as above and six choices of dead node and writers, the longest gap was 6.2 s in three runs before the fix, and 4.1 to 4.4 s in the others. It is now 2.2 to 4.1 s.

**Independent test.** The first two tests fail if no node tells of a jam. With real nodes and writers on one of them, an independent tester saw a longest gap of 4.1 s in six runs, and 5.1 or 6.1 s in six of an earlier build.
Beside 0.1.0 on either end, the link stayed jammed, and served within a second of its mending. No count was wrong, and the replicas agreed. But [a restart on the jammed link](restart-forgets-a-jammed-link.md) took too long, and still does if neither end knows of the jam.
