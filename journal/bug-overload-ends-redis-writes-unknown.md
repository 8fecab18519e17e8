# An overload can end a few Redis writes as `UNKNOWN`

**Open,** in part. No write is lost or applied twice.

**How it shows.** 200 Redis connections each keep a `SET` of 1 MiB open, on three nodes that share four cores with them. One write ended as `UNKNOWN` in one run of three, among 800 that were served. It used to be dozens in each run.
[Thousands of clients on starved nodes](many-clients.md) have done the same. So do [deep pipelines of `EXPIRE` on values of 1 MiB](bug-expire-backlog.md): from 19 to 419 writes in a run of 8 s.

**Cause.** A Redis command has 2.5 s. It may wait one of them for credit, and a node that is short of CPU can then take the rest over it.

**What was tried.** [Less is in flight](bug-large-values-collapse.md), and a refused write is not sent again when its time is nearly up. That made it rare. No bound on the queue can rule it out,
since the node may slow down after the write has left. A longer time for the command would, but common clients give up after 3 s.

**Test.** `TestAnOverloadOfLargeRedisValuesEndsNoWriteAsUnknown`, which is expected to fail, and often passes.
