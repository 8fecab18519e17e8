# A node that is a little short of CPU refuses most of its reads

**Found by** an independent reading of a run on machines of 4 cores, and again by [the first run on 6](../measurements/full-on-six-cores.md) after relief had been mended.

**How it showed.** A node with a slow processor fell 500 ms behind at a compaction. It went on serving all its 8,400 writes a second, but only 10,500 of its 31,000 reads, with 1.2 cores idle. Some reads were refused ten times in a row, and failed.

**Cause.** While writes are late, reads from memory get a quarter of the cores. They were charged the time on the clock, which was mostly waits for a core or a lock. In profiles they take 0.13 cores, and they were held to their 1.5.

**Fix.** They are charged their thread's CPU time, and as much again for their sockets. Only reads that need turns are timed.
An earlier trial capped each batch's charge, and [was removed](../measurements/full-on-four-cores.md), since on 4 cores the wait went to the writes and as many requests failed. That may be so again there: it was not run.

**Test.** `TestWorkLeavesOutWaits`, and the second run on 6 cores.
