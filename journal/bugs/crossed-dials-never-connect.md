# Two nodes that dialed each other at once could stay apart for good

**How it showed.** An independent check held up a node's input for 10 s. A minute after the links had healed, that node and one peer were still unreachable to each other, in 5 runs of 8. Their heartbeats passed, no Raft message did, and both were waiting for a welcome.

**Cause.** Two nodes share one Raft connection. A node that accepted its peer's gave up its own dial, even in the middle of the handshake. If both hellos were on their way at once, each node closed the connection that the other had just taken.
Both then dialed again within 10 ms, so on any path slower than that they met again, without end. Hellos that had been held up set it off, since each replaces the connection in use.

**Fix.** The node with the lower ID finishes a handshake that it has begun. Its connection is the one that both keep in any case.

The scenario, `net-deaf-successor`, did not fail in the three runs that were made for this fix, not even on the old code. So that this was its cause is inferred from the symptoms, which all match.

**Test.** `TestDistantNodesThatDialEachOtherConnect`.
