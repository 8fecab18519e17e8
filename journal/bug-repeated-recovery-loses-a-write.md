# A repeated `recover` lost a write that one run keeps

**How it showed.** The only copy of a key was from before a split, and the log of the left part, which still worked, led from it to an acknowledged write. One run of `recover` kept the write.
A run that was interrupted, 300 KB of writes to the left part, and a second run gave the old value. The simulator excused this, and so did the promise.

**Cause.** `Store.reclaimLog` truncated the logs of working ranges during a recovery as at any other time.

**Fix.** From a recovery's bar until the member list records its end, or that of a later one, a survivor truncates its logs only at their limit or on a full disk. The bar is durable, so that outlasts restarts.
With that alone, seed 2407 of `TestDisasters` lost a write: the working range had moved off every node that had the entries. So a log that is reset meanwhile, by a removal or a snapshot, is first copied up to its last split (`Store.keepHistory`).
The simulator's excuse is gone. [What the limit still costs](bug-full-log-loses-a-write-during-recovery.md).

**Cost.** A recovery that is interrupted and not run again leaves the survivors' logs at their limit: the least of `--memory`, an eighth of the disk, and 4 GiB. Until it ends, each removal of a replica reads up to 16 MiB of its log on the loop.

**Test.** `TestAnInterruptedRecoveryKeepsWhatHadSurvived`, `TestARangeThatMovesDuringARecoveryKeepsWhatHadSurvived`, and `TestDisasters`.
