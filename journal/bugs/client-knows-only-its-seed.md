# An idle Go client lost the cluster with the nodes that it knew

**How it showed.** An independent tester dialed one node of three, and killed it before the client's first call. Every call then failed with "cannot reach any node".
So did a client that was idle while three nodes joined, and the first three were drained and switched off. `Dial` says that the client finds the other nodes, and docs/operating.md that clients need no change.

**Cause.** A client learned addresses only from the lookups that its calls needed.

**Fix.** `Dial` asks for the nodes of the first 16 ranges before it returns, and the client asks again every 3 s.

**Cost.** `Dial` takes one more round trip, or up to a second if its node does not answer. Each client makes a small lookup every 3 s, which a node answers from memory, so its connections no longer close for being idle.
A client still cannot follow if every node that it knows goes before it has heard of another, as when it is suspended or cut off throughout.

**Test.** `TestTheOnlySeedMayDieBeforeTheFirstCall` and `TestAnIdleClientFollowsTheClusterToNewNodes`.

**Independent test.** The client outlasted a seed that was killed, paused, or drained and left running, and the replacement of all nodes. Kill and replacement passed on nodes of 0.1.0 too. It wrote nothing to a new cluster at its former addresses, and went back to its own.
Both tests fail with the fix undone. But the fix made [idle clients evict each other](idle-clients-evict-each-other.md).
