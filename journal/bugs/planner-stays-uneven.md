# The planner stayed uneven for good when one range was unlike the rest

**How it showed.** In the planner's model, 11 of 12,000 random small clusters were still uneven after 15 minutes, in requests, bytes or leaders. `wait --even` would never have returned.

**Cause.** A count of replicas or leaders that is off by one range counts as even, so nothing evens it. With one unlike range, that node's bytes or requests are off by a little more than one range, which is uneven. Only swaps were tried for those, and a swap keeps the counts.
Likewise a node kept two leaders if those that lacked one held no replica.

**Fix.** When no swap helps, one replica or leadership goes one way, along a chain of nodes if need be (`placement/shift.go`). The counts must get no worse and the sum of the squared surpluses must fall, so this ends.
A node that can hand over no leadership, and has a replica to spare, gives up the replica. A direct step alone left 14 of 10,000 such clusters uneven; with chains none of 200,000 was. That is a search, and no proof.

**Test.** `TestRequestsEvenOutWhenOneRangeIsIdle`, `TestBytesEvenOutWhenOneRangeIsALittleSmaller`, `TestLeadersEvenOutWhenSomeNodesHoldNothing` and `TestRequestsEvenOutAlongAChain`.
