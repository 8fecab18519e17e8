# A new planner called the cluster healthy while a voter waited for a snapshot

**How it showed.** An independent tester had a voter wait for a snapshot on real nodes, and then drained or restarted the planner's node, which also led the range, or restarted all nodes.
A waiting `drover wait` returned, and `status` said healthy for up to 3 s. [Saving the time of an unproven voter](short-leaders-hide-a-voter.md) mended those three cases.
A second tester found the rest: the voter's node is still down, or dead, when all nodes restart, and comes back with them.

**Cause.** A new leader's verdicts are [unproven](../decisions/health.md) for up to 3 s, and the planner keeps the earlier ones. A new planner has none, and took that for sound.
The saved time is for one voter on each node, and for none on a node that was only known to be down.

**Fix.** A new planner does not call the cluster healthy until each range has had one report with a verdict on every voter, or on its node. Until then the status is stale, and says why.
Later elections and splits change nothing, as before.

**Cost.** After a change of planner, `wait` returns only when the voters have answered any leaders that are new too. That is a round trip, or up to a second more with leaders of 0.1.0.
If a voter of the system range has a full disk, it can take about 4 s.

**Test.** `TestANewPlannerDoesNotVouchForAnUnprovenVoter`. The real cases, with the node down and with it dead, failed before and pass now.

An independent tester changed the planner on real nodes with others dead, paused, wiped, full or of 0.1.0, with ranges down, and amid splits and drains, and found no fault.
The status never stayed stale for this reason for over 4 s, and `wait`, `drain`, `recover`, `backup`, `split` and `verify` did not hang. The test fails without the fix.
