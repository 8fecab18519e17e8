# A planner that woke from a pause called a sick cluster healthy

**How it showed.** The planner was paused, and another node killed. Twelve seconds later `drover wait` asked the planner as it woke, and exited with 0. A rolling restart would then have stopped the next node.

**Cause.** A planner does not count its own pause against the nodes. It then took its old view for a fresh one.

**Fix.** For 4 s after a pause of over a second, the status is stale and says why. By then a node that failed meanwhile is suspect, or the planner knows that it was deposed. `ranges --unavailable` waits for that time.

**Cost.** `wait` blocks for as long as the planner keeps pausing.

**Test.** `TestAWokenPlannerDoesNotVouchForWhatItKnewBefore`, `TestAWokenPlannerListsUnavailableRangesOnlyOnceItKnows` and `TestAPlannerThatWasPausedDoesNotCallASickClusterHealthy`.
