# A full disk gets no room from its log until a recovery has ended

**Still open.**

**How it showed.** In the simulator, to an independent check. A recovery was interrupted, and left [histories](bug-full-log-loses-a-write-during-recovery.md) of 5 MiB. After 40 MiB of writes the disks filled.
A log that should then have given up its retention stayed at 45 MiB. It fell to 1 MiB once the recovery had ended.

**Cause.** A log frees its space from the oldest segment on. Nothing truncates a history, and one of over an eighth of a segment is relocated only at the log's limit. Before there were histories a full disk dropped those entries, and could lose a write.

**What was tried.** Nothing yet. Relocating sooner takes room for a second copy, just when the disk has none. Histories in files of their own would not hold the log.

**Test.** `TestALogGivesUpItsRetentionAlthoughARecoveryHasNotEnded`, which is expected to fail.
