# After crashes of nodes, an idle Go client can miss the replacement of all nodes (open)

**How it showed.** It is a cost of [the fix for idle clients that evicted each other](bug-idle-clients-evict-each-other.md). A client that has lost its connection several times in a row asks for new nodes only rarely.
If all the nodes that it knows are replaced within one such wait, its calls fail with `ErrNotApplied`, and it must be dialed again. No data is lost.

**Cause.** The wait between lookups doubles, from 3 s up to 10 minutes, each time that a lookup needed a new connection. A crash or restart of the node counts as an eviction does, since the client sees only a closed connection.

**Fix.** None has been tried. The client would have to tell an eviction from a crash.

**Test.** `TestAnIdleRouterFollowsTheClusterAfterCrashes` is expected to fail. It closes the connections five times in place of the crashes, and passes if the wait does not double.
