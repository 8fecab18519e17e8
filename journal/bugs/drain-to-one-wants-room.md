# The drain of one of two nodes was refused for room that it did not need

**Who found it.** An independent test of the operator's tools.

**How it showed.** Both nodes had all data, on disks that were under half full. The drain said "763 MiB would have to move", in 3 runs of 3. So a join by mistake could not be undone.

**Cause.** The check counted all of the leaving node's bytes. In a cluster of two, a replica that the other node has too is only removed.

**Fix.** There it takes off what the other node has.

**Test.** `TestADrainToOneNeedsNoRoomForWhatTheOtherNodeHas`.
