# A recovery from a copy that had moved away passed for lost writes

The fault was in `tools/check`. Drover kept its promise.

**How it showed.** An independent check ran `recover-in-upgrade` with seed 1021718 at `8c3a1d7`. Of a part that had split off at 16.9 s, 27 keys lacked writes that were confirmed up to 19.9 s. Three nodes were lost at 21.0 s.
The part was listed, and rebuilt from n3, which had run all that time, with no entries. 32 more runs did not repeat it.

**Cause.** The part had moved from n3 to a node that was then lost with its other two. The logs do not record moves, but n3 had led the split, and at 25.1 s, before any restart, it told a client that it had no replica of the part.
It had written its tombstone, which drops the log. It was killed at 27.7 s, before its engine had flushed. Its start made the split again, and kept the part as it was born, as a [leftover](missed-split-deletes-the-other-part.md).
No survivor had more, so the recovery used that. Without the kill, the span would have been emptied. The check took any copy on a node that had been running for a replica that was at most a second behind.

**Fix.** The check goes by where the replicas were at the loss. If none was on a survivor, such a copy may be of any age. [Every other span is judged as before](../measurements/test-changes.md#a-recovery-from-an-old-copy).

**Cost.** None. The plan listed such a copy like a replica, and [now marks it](plan-hides-a-leftover.md).

**Test.** The scenario `recover-old-copy` makes that move and that kill. With the old rule it failed in the same way, down to a copy of half the parent's size with no entries. Also `TestOnlyWritesThatNoSurvivorHadAreExcused`.

**Independent test.** The cause holds: with a graceful stop in place of the kill, the same span is emptied. The node had given up its replica while three others had the range, so no survivor had those writes.
But the new rule also excused every write to a span that is rebuilt from a lost disk that turns up. With a program that ignores that disk's log, `recover` lost a third of the bytes of seven spans, and the check excused all writes to four of them.
It now excuses an old copy only on a survivor, and `recover-old-copy` demands all that was written before its split. [The verdict](../measurements/test-changes.md#a-recovery-from-an-old-copy).
