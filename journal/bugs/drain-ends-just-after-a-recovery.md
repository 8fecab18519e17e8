# Just after a recovery, a drain called the node empty on which it had rebuilt a range

**How it showed.** An independent tester suspected it, and an independent check showed it in two runs of four. A drained node was the only survivor. `drover drain --wait`, run straight after `recover`, said that it could be switched off, although it held the only copy of every range.

**Cause.** Such a node [is listed as draining again](recover-onto-a-removed-node.md), but only once it had reported its replicas and the planner had saved that.

**Fix.** The record of a recovery names the survivors that were given ranges. The planner takes back their removal with that record, before `recover` returns, and counts only their later reports.

**Cost.** A new field in a call between nodes. A recovery that is interrupted before its record still leaves it to the reports.

**Test.** `TestANodeThatARecoveryFillsIsNotRemovedBeforeItReports`.

An independent tester ran the first case seven times, and the drain always waited. Once three nodes were added it ended, and the cluster served without the drained node.
The test fails without `refill`, and also if that still counts the earlier reports. It does not cover how a recovery chooses `Filled`.
