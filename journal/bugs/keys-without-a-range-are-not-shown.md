# Keys that `recover` left unavailable were shown nowhere

**How it showed.** A recovery could not rebuild the keys of a damaged block. A get of one was refused, but `drover ranges --unavailable` listed nothing, and `status` said "0 unavailable".

**Cause.** No range holds those keys, and both commands counted ranges.

**Fix.** In a cluster that has had a recovery, once every node that answers has reported its replicas, the planner counts each gap between the ranges as unavailable, and `ranges --unavailable` lists it, with the ID 0.
A split also leaves a gap until its parts are reported, so the keys that a range has just given up are left out for a few seconds.

**Cost.** While there is such a gap, each `status` goes through all ranges.

**Test.** `TestKeysThatARecoveryLeavesUnavailableAreShownAsSuch`, and `TestKeysThatNoRangeHoldsAreUnavailable`.
