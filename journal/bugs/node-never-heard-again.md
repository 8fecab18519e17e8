# Once, a restarted node's reports never reached a planner again

Closed by [a soak](../measurements/soak-of-0.3.0.md), with its cause unknown.

**The cause is not known, and the bug may be gone.**

**How it showed.** In [one run of `chaos`](../decisions/health.md#a-node-that-was-never-heard-again), on much older code, a node delivered one report after a power cut and then no other. It served its 13 ranges, and was called dead again and again.

**What was tried.** 626 restarts of real nodes under load, moves and splits did not repeat it. By reading, every field of a report decodes, and no step of a move or split gives an invalid descriptor.

A stuck sender or collector does not fit. The node registered each time that it was declared dead, and it can learn of that only from a reply, or from gossip, which runs only while reports *fail*. So they were sent, and failed. There are three ways:
- The planner refused them. Such a report is now logged and dropped.
- They timed out. Reports now [shrink until they arrive](large-report-is-sent-for-ever.md), though one of 13 ranges was never large.
- The planner's handler panicked before it noted the report. Such a report is now [logged and dropped](report-that-panics-is-repeated.md) too. No such panic was found.

**What it does today.** A silent node is not declared dead while most of its peers report, and none of those finds fault with its heartbeats. It stays suspect, keeps its replicas, and `status` says to restart it.
The cost is that `wait` blocks until then, and that the planner cannot follow the ranges that it leads. One peer's accusation ends the veto. `TestANodeThatItsPeersHearIsNotGivenUp` checks both.

**Test.** None shows the cause. `TestASurveyThatWasRefusedIsMadeAgain`, `TestReportsShrinkUntilTheyArrive` and `TestAReportOnWhichThePlannerPanicsIsRefusedAsInvalid` cover the three ways.
