# A node that gets its leaders back fails reads for minutes

**Found by** an independent run of 12 → 20 cloud machines at `88259ad7`, and repeated on one machine.

**How it showed.** A node had served 34,000 reads a second in 0.5 ms. After it had lost its leaders and got them back, it served 12,000 to 18,000 in 200 ms, for as long as the load lasted. 402,480 requests failed, and `status` said healthy.
On one machine, a weak node that was stopped for 3 s failed 200,000 to 460,000 reads in the minute after the first 10 s.

**Cause.** Leaders came at 25 to 43 a second, whatever the warmer did: a transfer waited for a second at most, and a replica that had once led passed for warm ever after. The misses then starved the warmer. Nothing that the planner looked at knew of reads.

**Fix.** Rules 2, 3 and 6 of [relief](../decisions/relief.md). Reads that miss still share their credit with those that hit.
With the fix, three runs of that case on one crowded machine failed no read after the first 10 s, and the node had all its leaders back after about 25 s in the one that we read through.
In those first 10 s they failed 42,000, 76,000 and 101,000, against 60,000 to 176,000 before: elections still hand over cold ranges. That case is not yet a run of `drover-lab`.

**Tests.** `TestAColdSuccessorIsWaitedFor`, `TestLateReadsCount`, `TestATransferThatAwaitsWarmthLastsUntilSomethingIsUrgent` and the script `successor_warms_first`.
