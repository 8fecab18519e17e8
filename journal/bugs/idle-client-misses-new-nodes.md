# After crashes of nodes, an idle Go client could miss the replacement of all nodes

**How it showed.** It was a cost of [the fix for idle clients that evicted each other](idle-clients-evict-each-other.md), and an independent tester of that found it. A client that had lost its connection several times in a row asked for new nodes only rarely.
If all the nodes that it knew were replaced within one such wait, its calls failed with `ErrNotApplied`, and it had to be dialed again.

**Cause.** The wait between lookups doubled, from 3 s up to 10 minutes, each time that a lookup needed a new connection. A crash or restart of the node counted as an eviction does, since the client saw only a closed connection.

**Fix.** A node's `Welcome` tells a client whether it has room for more. To come back to such a node evicts nobody, so the wait is then 3 s again. It doubles only at a node that does not say so.

With three nodes that crashed four times and were then replaced within seconds, the client was lost before, and is not now. With 1,800 idle clients beyond the nodes' limits, one node evicted 1,861 in 40 s, against 1,889 before.

**Cost.** Two bytes in the `Welcome`, which a client of 0.1.0 is not sent. The wait still grows at a node that is full or runs 0.1.0.

**Test.** `TestAnIdleRouterFollowsTheClusterAfterCrashes`.

**Independent test.** An idle client followed three nodes through four crashes and their replacement, also if they had begun on 0.1.0. With nodes from before the fix it was lost. The commands of 0.1.0 and of this version worked against every node at each step of an upgrade, and of a step back.
With 998 idle clients at nodes that take 256 each, a node evicted about 2,070 in 76 s, with the fix or without. No fault was found. TLS was not tried.
