# A node went by a withdrawn grant after `drover grant` had returned

**How it showed.** An independent test of access rules paused a node for 6 s, let it serve a write, and then took a grant away. That node accepted about 400 more writes, for 0.4 s
after the command had returned (8 of 12 tries; 0 of 34 with no pause). Just after the planner's node got SIGTERM, nodes with no fault did so for up to 0.55 s (2 of 16).
A node that was cut off went by the old grant for as long as the cut lasted, and one that started without a planner did so after 5 s. The manual said both.

**Cause.** The planner told only the nodes that it judged live, which leaves out one that has just come back, and any that a new planner has yet to hear. It ignored calls that failed.
And a node's list had no end.

**Fix.** The planner calls every member that may run, and the command names those that did not answer. `drover set` shares that.
A node holds a lease on its grants, which the command waits out: see [the decision](../decisions/leased-grants.md). That replaces the wait of 5 s at a start.

**Tests.** `TestANodeThatMissedAWithdrawalHonoursNoGrant`, and `TestGrantsOutlastTheSystemRangeButNotMostNodes`.
