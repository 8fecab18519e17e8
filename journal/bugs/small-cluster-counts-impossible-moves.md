# A cluster of one node briefly counts moves that are impossible

**How it showed.** Just after a start or a split, the status of a cluster of one node had moves "to go". It loses no data and changes no answer to a client, but `wait --even` and `drover_cluster_moves_remaining` read that count.

**Cause.** A range with too few replicas waits in the queue for repairs until a plan finds it no target, and parks it. The count left out the parked ranges of a cluster with fewer members than copies, but not those still in the queue. A cluster of two had the same fault.

**Fix.** Such a cluster counts a waiting range only if some member lacks it, or it has a replica too many.

**Test.** `TestNoMoveIsCountedThatHasNowhereToGo` failed before, with 11 moves for 11 ranges.
