# A node could not join while its link to the planner was broken

**How it showed.** A new node that reached every node but the planner was told to check `--advertise`, for as long as that node planned.

**Cause.** The planner checks who answers at a new node's address, and [detours](broken-link-kills-a-sound-node.md) lead only to members.

**Fix.** If it gets no answer, the planner has up to seven members ask. It believes them if at least two, and most of those that could ask, reached the same process.

**Cost.** A new call between nodes, which 0.1.0 does not serve. An address at which nothing answers takes up to 2 s longer to refuse, and a node that has left a silent address takes that much longer to register its new one. A cluster of one or two nodes still needs the link, as it does for everything else.

**Test.** `TestANodeJoinsWithoutALinkToThePlanner`.
