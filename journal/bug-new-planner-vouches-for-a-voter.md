# A new planner called the cluster healthy while a voter waited for a snapshot

**How it showed.** An independent tester had a voter wait for a snapshot on real nodes, and then drained or restarted the planner's node, which also led the range, or restarted all nodes.
A waiting `drover wait` returned, and `status` said healthy for up to 3 s. [Saving the time of an unproven voter](bug-short-leaders-hide-a-voter.md) mended those three cases.
A second tester found the rest: the voter's node is still down, or dead, when all nodes restart, and comes back with them.

**Cause.** A new leader's verdicts are [unproven](health.md) for up to 3 s, and the planner keeps the earlier ones. A new planner has none, and took that for sound.
The saved time is for one voter on each node, and for none on a node that was only known to be down.

**Fix.** A new planner does not call the cluster healthy until each range has had one report with a verdict on every voter, or on its node. Until then the status is stale, and says why.
Later elections and splits change nothing, as before.

**Cost.** After a change of planner, `wait` returns only when the voters have answered any leaders that are new too. That is a round trip, or up to a second more with leaders of 0.1.0.

**Test.** `TestANewPlannerDoesNotVouchForAnUnprovenVoter`. The real cases, with the node down and with it dead, failed before and pass now.
