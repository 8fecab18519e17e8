# Without a planner, the status called nodes with stalled disks live, and hid their ranges

**How it showed.** Two disks of three were stopped, one of them the planner's. `status` showed three live nodes and "0 short of replicas", and `ranges --unavailable` listed nothing.

**Cause.** Without a planner, a node asks the others to describe themselves. Any that answered counted as up.

**Fix.** A node says whether its disk has stalled, and then counts for no range. The status names it with the reason, and likewise a node that does not answer.

**Test.** `TestTwoStalledDisksAreRefusedAndNamedWithoutAPlanner` and `TestACensusBelievesTheNodesBeforeTheRangeMap`.
