# A leader that could reach no spare node tried the same repair for ever

**How it showed.** In the simulator, with four nodes. One died, and the link between a range's leader and the only spare node was broken. The planner ordered the same move again and again, and the range stayed on two voters.

**Cause.** After a failed repair the planner varied only the target.

**Fix.** Once a repair or a drain has failed with every target, the leadership goes to another voter that keeps up. Balancing gives no leadership to a node that cannot reach a live voter of that range.

**Test.** The scripts `leader_misses_the_only_spare` and `leader_reaches_no_target`.
