# A full disk gets no room from its log until a recovery has ended

**Still open for large histories.**

**How it showed.** In the simulator, to an independent check. A recovery was interrupted, and left [histories](bug-full-log-loses-a-write-during-recovery.md) of 5 MiB. After 40 MiB of writes the disks filled.
A log that should then have given up its retention stayed at 45 MiB. It fell to 1 MiB once the recovery had ended.

**Cause.** A log frees its space from the oldest segment on. Nothing truncates a history, and one of over an eighth of a segment was relocated only at the log's limit. Before there were histories a full disk dropped those entries, and could lose a write.

**Fix, in part.** A log whose disk needs its room relocates what holds its oldest segment, if that is at most a quarter of what else the log holds, and fits in an eighth of the disk's reserve.
That eighth is 32 MiB or more on a disk of 1 GiB or more, and half of what storage leaves to the log.

**Cost.** Such a log writes up to a quarter more. It also relocates the entries that it keeps for a replica that lags.

**What is left.** A larger history still holds the log. A second copy of it could use up the log's last room, and a node whose log cannot be written must stop. Histories in files of their own would not hold the log. That has not been tried.

**Test.** `TestALogGivesUpItsRetentionAlthoughARecoveryHasNotEnded`. `TestALogGivesUpItsRetentionWithoutRoomToCopyAHistory` is expected to fail.

A tester of the fix filled a disk beside many ranges that lag, and found that [the copies could take its last room](bug-log-copies-fill-the-disk.md).
