# A leader that could reach no spare node tried the same repair for ever

**How it showed.** In the simulator, with four nodes. One died, and the link between a range's leader and the only spare node was broken. The planner ordered the same move again and again, and the range stayed on two voters.

**Cause.** After a failed repair the planner varied only the target.

**Fix.** Once a repair or a drain has failed with every target, or the best one is known to be out of the leader's reach, the leadership goes to another voter that keeps up.
A repair prefers a target that the leader and the other voters reach. Balancing gives a range's leadership or replica to no node that is known not to reach one of its live voters.

**Test.** The scripts `leader_misses_the_only_spare` and `leader_reaches_no_target`, and `TestNoRepairIsOrderedAcrossALinkThatIsKnownToBeBroken`.
