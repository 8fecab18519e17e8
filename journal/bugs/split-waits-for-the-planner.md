# `split` waits 4 s for a new planner

**How it showed.** After the planner was killed, `drover split` took 4.1 to 4.2 s, although the node could have split after 1.2 s.

**Cause.** The command first asked for a current status, which a new planner withholds until it has heard from every node or found it silent.

**Fix.** The command waits for its node, and not for the planner. See [the independent check](../measurements/independent-check.md).

**Test.** `TestASplitWaitsForItsNodeButNotForThePlanner`, and on real nodes `TestASplitDoesNotWaitForANewPlannerToWarmUp`, which first showed it.
