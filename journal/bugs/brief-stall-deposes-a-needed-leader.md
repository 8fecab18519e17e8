# With one node down, a brief stall of a follower's disk deposed every leader

**How it showed.** In a trace of `disk-slow-election` of `tools/check`, one node was dead and a sync of another took a second. All 32 leaders of the third stepped down, and 1.6 s later the same happened the other way round. Each of those ranges then held an election on the slow disks.

**Cause.** A leader that needs a stalled voter, and cannot reach some other, [makes way for a better majority](leader-of-a-stalled-majority-wins-again.md). It did so even if those two were its only followers, when no leader could do without the stalled one.

**Fix.** It makes way only if there is a third follower that has not stalled, or if it hears the one that does not support it, so that a pardon may help. Otherwise it stays, and refuses writes until the disk moves, as it does if two disks have stalled.

**Cost.** A write that was in the log when the disk stopped waits up to 3 s for it, where the election made it unknown at once. The ranges that the dead node led [still take as long](late-voter-needs-over-five-seconds.md).

**Test.** The script `needed_voter_stalls_for_a_moment`.

**Independent test.** The script fails with the fix undone. With one real node of three dead, another's file system was frozen for 0.8 to 8 s, under increments and reads through both survivors. No count was wrong and no read stale.
Every range served within 0.3 s of the thaw, and no more writes ended as unknown than before the fix.
