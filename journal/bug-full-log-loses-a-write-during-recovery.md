# A log that fills during a recovery can lose a write that had survived

**Open.**

**How it showed.** As in [the repeated recovery](bug-repeated-recovery-loses-a-write.md), but the working ranges take more writes between the two runs than a survivor's log may hold. The second run gives the old value, and lists the span.

**Cause.** A log frees its space from the oldest segment on, so at its limit it drops the entries that lead from a copy from before a split to that split. A full disk does not keep its log for a recovery at all, and a replica that moves away meanwhile leaves only the first 16 MiB of its own.

**What was tried.** Keeping all logs for the recovery helps only up to the limit, which also bounds the log's index in memory. Not yet tried: each survivor finds the splits in its logs that gave away fenced keys,
and copies the entries up to those to a file of their own.

**Test.** `TestALogThatFillsDuringARecoveryKeepsWhatHadSurvived`, which is expected to fail.
