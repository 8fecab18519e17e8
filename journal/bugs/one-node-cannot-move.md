# A cluster of one node cannot move to another machine

**Found by** a study of 0.4.0, which replayed other stores' bug reports.

**How it showed.** A second node joined a cluster of one, and at once voted in every range. The drain of either was refused for leaving too few nodes, and with either stopped no key could be read.
So "add the new node, and drain the old" failed, and a join by mistake doubled the ways to fail for good.

**Cause.** No move could leave a range with fewer than three voters, and the planner asked for none.

**Options.** Keeping the second node from voting until a third comes would undo a join by mistake, but leave one copy where there could be two. Allowing any cluster to drain to one would let a drain that is under way drop a copy when other nodes die.

**Fix.** A drain may remove one of two voters, by the joint step that takes five replicas to three. The planner asks for that only if the member list has fewer than three addresses, those of lost nodes included, and from version 0.5.
The rules for old disks needed no change: a node whose only peer is removed counts as alone.

**A wrong guess.** The first test rebooted the survivor at once, which then waited for `drover trust`. Its `--join` list was suspected. In fact its saved member list lags the end of the drain by up to a second, and it still knew of a peer. That errs on the safe side, and stays.

**Limit.** A third address makes the cluster an ordinary one that is short of nodes. So a second move must wait until the first node is forgotten, an hour after it was switched off.

**Tests.** `TestAClusterOfOneMovesToAnotherNodeOrUndoesAJoin` failed before. See also `TestOnlyAClusterThatNeverHadThreeNodesIsDrainedToOne`, and the script `a_drain_leaves_one_of_two_voters`. No random run of the simulator removes one of two voters.
