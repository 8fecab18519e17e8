# A drain of several nodes put two voters of a range in one zone

**How it showed.** Each of three zones got a new node, and the three old ones were drained together. In the planner's model 259 of 301 ranges had two voters in one zone for a time. On real processes, the loss of that zone took such ranges down.

**Cause.** A draining node belonged to no zone, so its replica did not count when another's target was chosen. But it still votes, and still fails with its zone.

**Fix.** A target's zone counts every replica on a node that is not dead. A drain waits for a suitable node, as that of one node always did. This cannot stall a drain that could have ended: the zones that remain are always enough for the limit.
A repair still takes a crowded zone if it has no other.

**Test.** `TestADrainOfSeveralNodesKeepsZonesApartThroughout`, `TestADrainWaitsForItsZoneRatherThanCrowdAnother` and `TestEveryRangeOutlivesAZoneWhileSeveralNodesDrain`.
