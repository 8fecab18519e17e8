# Two full disks kept a leader whose appends were lost

**How it showed.** In the simulator, a range with two full voters took no delete, and a new leader served no read, for as long as the third node lost its appends.

**Cause.** A full voter's silence was always excused, even while it was being sent entries. And a full leader handed the range to any voter with room, also one that had just failed as leader, although no leader could have taken more than deletes.

**Fix.** A full voter is excused only while it is sent nothing. If the full voters leave no majority with room, a full leader hands over only to a node that does not abstain.

**Test.** The script `two_full_disks_ignore_their_leader`.
