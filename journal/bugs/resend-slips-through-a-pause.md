# After a pause of its own node, redis-rb applied writes twice

**Who found it.** An independent test of the fixes to the Redis port. No release had it.

**How it showed.** 30 threads of redis-rb 5 went through eight pauses of 1.5 s: 7 `INCR`s and 9 `EXEC`s counted twice, and 12 jobs were lost. With bare sockets, 17 of 180 resends counted twice, and 46 were caught.

**Cause.** Two fixes met. A waking node [now serves a resend](pause-loses-a-job.md), whose connection is open, and leaves it to [the memory of late batches](a-resend-after-a-timeout.md).
But only timers marked a batch as late. On waking, the leader's answer was there already, and its reply could leave before any had fired.

**Fix.** A batch is also judged by its age as its reply leaves, and the pause marks one whose reply has yet to. None of 180 resends then counted twice.

**Cost.** A reading of the clock for each batch that writes.

**Test.** `TestABatchThatEndsAsItsNodeWakesIsRemembered`.
