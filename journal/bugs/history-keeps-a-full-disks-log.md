# A full disk gets no room from its log until a recovery has ended

Status: open.

**Still open for a disk without room to copy one segment of the log.**

**How it showed.** In the simulator, to an independent check. A recovery was interrupted, and left [histories](full-log-loses-a-write-during-recovery.md) of 5 MiB. After 40 MiB of writes the disks filled.
A log that should then have given up its retention stayed at 45 MiB. It fell to 1 MiB once the recovery had ended.

**Cause.** A log frees its space from the oldest segment on. Nothing truncates a history, and one of over an eighth of a segment was relocated only at the log's limit. Before there were histories a full disk dropped those entries, and could lose a write.

**Fix, in part.** A log whose disk needs its room relocates what holds its oldest segment, if that is at most a quarter of what else the log holds, and fits in an eighth of the disk's reserve.
That eighth is 32 MiB or more on a disk of 1 GiB or more, and half of what storage leaves to the log.

A larger history still held the log, since it is relocated as a whole. So histories are now cut at about 1 MiB, or into 64 if they are larger, and only those in the oldest segment need room.
A recovery already read several histories of one range, so no format has changed. With segments of 4 MiB and a history of 24, the log stayed at 92 MiB with 12 MiB of room. It now falls to 33 with 6 MiB of room, but not with 4.
400 seeds of `TestDisasters` passed with histories cut at every third entry. It was not tried on real disks.

**Cost.** Such a log writes up to a quarter more, and may copy all its histories for each 64 MiB that it takes. It also relocates the entries that it keeps for a replica that lags.

**What is left.** A segment can hold nothing but histories, and the log takes at most a quarter of the free space for copies. So with segments of 16 MiB it needs up to about 90 MiB free, and more if one range's history is over about 700 MiB.
To copy with less could use up the log's last room, and a node whose log cannot be written must stop. Histories in files of their own would not hold the log. That has not been tried.

**A second attempt, which was not kept.** The log's spare file has its room already. So the copies could use that too, if all that held the oldest segment then fitted, since that segment becomes the next spare.
In a test of the log alone, a copy room of an eighth of a segment was then enough. But in the format with sectors, `TestAScarceLogGrowsByNoMoreThanItsCopyRoom` failed: the log grew by 76 KiB. That was not traced.
Nor did the simulator's test pass, where frames of 4 MiB make a segment far longer than the spare. And a log that has just restarted has no spare.

**Test.** `TestALogGivesUpItsRetentionAlthoughARecoveryHasNotEnded` and `TestALogGivesUpItsRetentionBesideALargeHistory`. `TestALogGivesUpItsRetentionWithoutRoomToCopyAHistory` is expected to fail.

A tester of the fix filled a disk beside many ranges that lag, and found that [the copies could take its last room](log-copies-fill-the-disk.md).

An independent tester interrupted a recovery twice on five real nodes, with 20 or 70 MiB to replay. After kills and 600 MiB of other writes, the last run gave all 500 keys their latest values.
On a tmpfs with 100 MiB free, the log fell from 310 MiB to 114 (before the cutting, from 296 to 210). 0.1.0 never meets a history: it refuses the directory once a recovery has begun.
