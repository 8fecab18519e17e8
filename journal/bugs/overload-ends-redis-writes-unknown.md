# An overload can end a few Redis writes as `UNKNOWN`

Status: open.

**Open,** in part. No write is lost or applied twice.

**How it shows.** 200 Redis connections each keep a `SET` of 1 MiB open, on three nodes that share four cores with them. One write ended as `UNKNOWN` in one run of three, among 800 that were served. It used to be dozens in each run.
[Thousands of clients on starved nodes](../decisions/many-clients.md) have done the same. So do [deep pipelines of `EXPIRE` on values of 1 MiB](expire-backlog.md): from 19 to 419 writes in a run of 8 s.
A `GETDEL` that ends so [may have removed its value](getdel-in-doubt-loses-its-value.md): [2 of 2,000 did](getdel-tries-crowd-each-other.md), when 100 connections asked for values of 1 MiB and the leader was paused.

**Cause.** A Redis command has 2.5 s. It may wait one of them for credit, and a node that is short of CPU can then take the rest over it.

**What was tried.** [Less is in flight](large-values-collapse.md), and a refused write is not sent again when its time is nearly up. That made it rare where the writers use Redis.
[Large writes no longer outrun a follower](large-writes-outrun-a-follower.md), and `overload-large-values` of `tools/check`, which had failed every run, then passed five of five.
[A `GETDEL` takes credit for its value](getdels-take-no-credit-for-their-values.md), unless those before it were short. A starved node's rounds can still take half a second.
These did not end it: [more patience with a late node](late-node-gets-each-write-many-times.md); taking only 512 KiB of clients' large calls in each round, which made it worse; and 100 MiB more for the heap. Refusing writes by the length of the node's own rounds was not tried.
With [the ledger](../decisions/ledger.md), large `SET`s wait unsent for their room. Pipelines of `EXPIRE` on such values still ended 601 of 29,000 as `UNKNOWN`, in one run.
With [followers' credit](../decisions/followers-grant-credit.md), the simulator's surge ends 1 to 7 writes as unknown in 4 seeds of 24. Of one seed's seven, five had a forward that timed out, and then nine retries that found no credit.
Two were sent half a second before their client gave up. The real router guards against both, and the simulator's stand-in does not. A longer wait for forwards did not end it alone, nor did clients that stay with a busy leader.
The real router also lets a write that is in doubt go first for credit, and [keeps time in reserve after a lock](one-of-many-deletions-ends-unknown.md).
No bound on the queue can rule it out,
since the node may slow down after the write has left. A longer time for the command would, but common clients give up after 3 s.

**Rewrites.** The limit on a node's unapplied rewrites was 256 MiB whatever its size, and is now an eighth of `--memory` if that is less (`TestASmallNodeTakesFewerRewrites`). In one run each of `TestCostlyRequests`, the commands that ended as `UNKNOWN`
fell from 53 to 28 in a pipeline of `EXPIRE`, from 46 to 5 in one of `APPEND`, and from 144 to none in transactions of four. The two pipelines had 242 of 340 served, where they had had about 290. The peak of memory did not change.
Six more runs, on more crowded cores, bore that out only for the transactions, with 0 to 4. The pipelines had 52 to 74, and 0 to 64.
At first a value that is not in memory still counted as 128 KiB, so a range of the smallest node took 64 rewrites of short ones, where it had taken 1,024. That now shrinks with the limit.

**Rewrites near their deadline.** While a node has long rewrites unapplied, it now refuses one that has less time left than twice what those have lately taken (`TestALongRewriteNeedsTimeToApply`).
In two runs of the first six requests of `TestCostlyRequests` none ended as `UNKNOWN`. One run before, on busier cores, had 47. From 235 to 284 of a pipeline's 340 were served.
Those runs applied the rule to Decides too, and in one the largest transaction was refused, though it was alone. That was not traced, and transactions are now spared. One run of that, beside other tests, had 16: 6 in a pipeline, and one transaction of ten.
The test still tolerates `UNKNOWN`: a node can slow down after it has taken a write, as on a crowded machine.

**Test.** `TestAnOverloadOfLargeRedisValuesEndsNoWriteAsUnknown`, which is expected to fail, and often passes.

**The refusal of late rewrites was undone.** It went by one time to apply for the whole node. An independent test showed that one slow range then got long `EXPIRE`s and `APPEND`s refused in its leader's sound ranges. A time for each range was not tried.
