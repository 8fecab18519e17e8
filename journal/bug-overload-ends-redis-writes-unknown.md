# An overload can end a few Redis writes as `UNKNOWN`

**Open,** in part. No write is lost or applied twice.

**How it shows.** 200 Redis connections each keep a `SET` of 1 MiB open, on three nodes that share four cores with them. One write ended as `UNKNOWN` in one run of three, among 800 that were served. It used to be dozens in each run.
[Thousands of clients on starved nodes](many-clients.md) have done the same. So do [deep pipelines of `EXPIRE` on values of 1 MiB](bug-expire-backlog.md): from 19 to 419 writes in a run of 8 s.
In `overload-large-values` of `tools/check`, where 100 Go clients write such values, 2 to 24 small Redis writes of other clients did so in every run on a busy machine.
A `GETDEL` that ends so [may have removed its value](bug-getdel-in-doubt-loses-its-value.md): [2 of 2,000 did](bug-getdel-tries-crowd-each-other.md), when 100 connections asked for values of 1 MiB and the leader was paused.

**Cause.** A Redis command has 2.5 s. It may wait one of them for credit, and a node that is short of CPU can then take the rest over it.
In that scenario one node's rounds take 200 to 500 ms, and up to 27 MiB queue on a Raft connection, which also carries what the Redis port forwards. A round reads only 512 KiB of each.
The heap stays at Go's limit, with about 30 collections a second. The log's frame, which grows anew for each large batch, made a third of the garbage and took most of the loop's time.

**What was tried.** [Less is in flight](bug-large-values-collapse.md), and a refused write is not sent again when its time is nearly up. That made it rare where the writers use Redis.
These did not end it: [more patience with a late node](bug-late-node-gets-each-write-many-times.md); taking only 512 KiB of clients' large calls in each round, which made it worse; and 100 MiB more for the heap. Keeping the log's frame was not tried.
No bound on the queue can rule it out,
since the node may slow down after the write has left. A longer time for the command would, but common clients give up after 3 s.

[An independent check](independent-check-of-promises.md) on a shared machine also saw a light client go 6.5 s without a write in `overload-large-values`. That was not traced, and only that scenario shows it.

**Test.** `TestAnOverloadOfLargeRedisValuesEndsNoWriteAsUnknown`, which is expected to fail, and often passes.
