# Asked through a node that is cut off, `drover ranges` listed ranges that serve as unavailable

**How it showed.** An independent tester made one node of three deaf to the others. `drover ranges`, with that node first in `--addr`, listed its ranges as "UNAVAILABLE: no majority", while the other two served them.
`drover status` said that there was no planner, and that it had only one node's view. The list did not.

**Cause.** A node without a planner answers from what the members that it reaches say of themselves. It cannot tell being cut off from the others being down, and the command took the first answer.

**Fix.** To refuse would leave an operator without the list when a majority is really lost. So:
- If a status has no planner, the client asks its other addresses, and stays with a node that has one, or else with the one that reaches the most nodes. It passes over another cluster, and nodes that have missed a recovery.
  `ranges`, `events`, `moves`, `set` and `upgrade` now ask for the status first, as `wait`, `drain`, `verify`, `backup` and the other changes did. This also works with nodes of 0.1.0.
- If no address has a planner, those five commands say on standard error that they show one node's view, and that it may be cut off. `status` says so in its own text.
- A node without a planner marks a range as `unconfirmed` if it finds no leader, and a voter does not answer it. `ranges` prints "UNKNOWN: out of this node's reach" for that, and the dashboard does likewise.
  The field `unavailable` keeps its text, for the programs that read it. A node of 0.1.0 sets no mark, so there the warning is all.

With the planner's node cut off, and then another, `ranges --unavailable` was begun every half second for 12 s. Given all three addresses, it never listed a range. Given that node's alone, it called all four unknown, and none unavailable.

**Cost.** Those five commands make one more call. Without a planner that takes about a second, and up to 2 s more for the other addresses. When two of three nodes are really gone, the list says "UNKNOWN" too, since it looks the same.
`GET /api/...` and the dashboard still show one node's view.

**Test.** `TestRangesThatServeAreNotListedAsUnavailableByANodeThatIsCutOff` and `TestAClientStaysWithTheNodeThatSeesTheMost`.

An independent tester cut off one node of three, in clusters of 0.2.0, of 0.1.0 and of both. `status`, `ranges`, `moves`, `set`, `upgrade` and `events` all went by the others.
But `split`, which [must not await a status](split-waits-for-the-planner.md), stayed with that node, and failed after a minute, as it had before. A node that reaches no other now refuses a split, so the command tries its next address.
The first test above shows that too. Through a node of 0.1.0, or one that is cut off together with another, `split` [still ends with an error after a minute](split-stays-with-a-cut-off-node.md).
Another tester found that so it does if the node is cut off just before the command. After 8 s the split went by the others in 1.1 s, and a cluster of one node still splits.
With two nodes of three killed, the third refuses after 5 s, and says that it is cut off, since that looks the same.
