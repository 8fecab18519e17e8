# A sudden load on a weak leader makes its requests wait for seconds

Status: open.

**How it shows.** At `bfafc6da`, seeds 10 and 29 of 32 failed `TestLoad/growth`, with slowest requests of 2.0 s and 1.4 s against a limit of 1 s. No request failed.

**Cause.** In both, the load begins at once, at half of the cluster's CPU and with a fifth of it on one range. The node that has most to answer has 0.58 of the usual speed, and its queue grows
until its peers find it far behind, 1.9 s later. The planner then moves its leaders. That is long before any node joins. An idle cluster has no measure of its machines' speeds.

**What was tried.** A slow node's hot range goes to its least busy voter, so it no longer meets two weak leaders in a row. A quicker verdict would also fall on nodes that have only paused, and [cascades near the limit](../decisions/link-states.md#the-cascade).
With the slower verdicts that this called for, seeds 7, 22 and 25 of 32 fail, with 1.3 to 1.4 s.

**Test.** `TestASuddenLoadOnAWeakLeaderIsAnsweredPromptly`, which is expected to fail.
