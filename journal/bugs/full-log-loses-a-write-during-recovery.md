# A log that filled during a recovery lost a write that had survived

**How it showed.** As in [the repeated recovery](repeated-recovery-loses-a-write.md), but between the two runs the working range took more writes than a survivor's log may hold, or the disks filled, or the range moved away with over 16 MiB of log.
The second run gave the old value, and listed the span. On five real nodes, the first run's plan had 11,893 entries to replay, and after 900 MiB of writes the second had none.

**Cause.** The survivors kept their whole logs for the recovery. A log frees its space from the oldest segment on, so at its limit it dropped the very entries that lead from a copy from before a split to that split.

**Fix.** Those entries are all in the logs when the recovery begins, so they do not grow with the load. At the bar each survivor reads through its logs, a piece at a time and off the loop, and copies each one's entries up to its last split
to a *history* (`store/history.go`). That belongs to no replica, and nothing truncates it until a recovery has ended. The log of a replica that has no data, or lags by more than a tail would keep, is copied whole.
Until a log has had its turn, it is not truncated, and its replica is neither retired nor sent a snapshot; one that is waited for goes first. Afterwards it is truncated as usual, so this replaces the keeping of whole logs.

A history ends early, so it records the last term of the log that it came from. Otherwise a deposed leader's log could seem the more up to date. A run that finds an entry gone since its inventory reads it from the history.

**Cost.** Each run reads every survivor's log once, usually the 128 MiB of its retention, and writes some of it again. The histories take that room until a run has ended, and large ones hold the log at its limit meanwhile, [even on a full disk](history-keeps-a-full-disks-log.md).
A disk that has used half of its reserve copies nothing: the logs that need copying stay as they are, and their replicas stay on the node, until it has room or a run has ended.
A snapshot that was already arriving at the bar has its range's log copied on the loop.

**Test.** `TestALogThatFillsDuringARecoveryKeepsWhatHadSurvived`, `TestALongLogThatMovesDuringARecoveryKeepsWhatHadSurvived`, `TestDisksThatFillDuringARecoveryKeepWhatHadSurvived` and `TestACopyOfPartOfALogWeighsAsMuchAsThatLog`.
Every run of the simulator now requires that no tail or history is left in the end.
