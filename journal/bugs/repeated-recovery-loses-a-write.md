# A repeated `recover` lost a write that one run keeps

**How it showed.** The only copy of a key was from before a split, and the log of the left part, which still worked, led from it to an acknowledged write. One run of `recover` kept the write.
A run that was interrupted, 300 KB of writes to the left part, and a second run gave the old value. The simulator excused this, and so did the promise.

**Cause.** `Store.reclaimLog` truncated the logs of working ranges during a recovery as at any other time.

**Fix.** From a recovery's bar until the member list records its end, or that of a later one, a survivor keeps the entries that lead to each split in its logs. The bar is durable, so that outlasts restarts.
The first fix merely stopped truncating. With that alone, seed 2407 of `TestDisasters` lost a write: the working range had moved off every node that had the entries. Nor did it help [once a log had reached its limit](full-log-loses-a-write-during-recovery.md).
So the entries are copied: that file says how, and what it costs. The simulator's excuse is gone.

**Test.** `TestAnInterruptedRecoveryKeepsWhatHadSurvived`, `TestARangeThatMovesDuringARecoveryKeepsWhatHadSurvived`, and `TestDisasters`.
