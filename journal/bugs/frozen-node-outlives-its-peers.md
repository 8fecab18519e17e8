# A write applied twice if a frozen node's peers had been replaced

**How it showed.** An independent tester of [the earlier fix](frozen-node-outlives-its-witnesses.md) froze a node with its clock while a write's first attempt was on its way there. The retry applied elsewhere, and the range forgot it.
The range's other two replicas moved to new nodes, and the old ones restarted. The frozen node woke, came to lead, and got the attempt. One increment added 2, in the simulator and on real nodes that were built with a clock that stops.

**Cause.** The range's clock is not held against a node that has just started. That was judged by whether it had heard any of the range's present others before the write, and it had never heard the new ones.

**Fix.** It is judged by whether the node had heard any node at all.

**Cost.** The costs of the earlier fix now also fall on a leader that had heard other nodes before a write, but none of its range's.

**Test.** The script `frozen_node_outlives_its_peers`. On real nodes, the increment now adds 1.

**Independent test.** The script fails without the fix. On real nodes with ordinary clocks, Go and Redis clients made 84,000 increments in ranges that had forgotten sessions, while one node grew to four and three to six, and all the first nodes were drained.
Nodes were killed and paused throughout, and connections reset. None applied twice or was lost, and no Go client's ended as unknown. Of the Redis writes, 8 did, against 12 before both fixes, and waits were much the same.
