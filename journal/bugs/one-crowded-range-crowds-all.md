# After one zone had grown, one crowded range made the planner crowd nearly all

**How it showed.** Three zones had one node each, and one grew to five. After a single `drover move` into that zone, 30 of 31 ranges soon had two replicas there, and the status said healthy and even. A repair could do the same.

**Cause.** The planner kept a limit that the zones cannot bear only while no range exceeded it. One range raised it for all, and balancing used the room.

**Fix.** The planner remembers the lowest limit that all ranges have met, and puts a crowded range right. The limit is kept in the system range, so it outlasts a planner, and a zone that is dead for a while.
It is given up once too few zones are left and the last replica has left the others.

**Cost.** The system range has a new key, `zone-limit`, which 0.1.0 ignores. Crowding one range by hand no longer frees a cluster to use a large zone: add nodes to the small ones, or rename them.

**Test.** `TestOneCrowdedRangeDoesNotCrowdAllTheOthers`, `TestTheZoneLimitOutlastsAPlanner`, `TestAZoneLimitIsNotKeptBeyondItsZones` and `TestOneMoveIntoALargeZoneCrowdsNoOtherRange`.
