# A Redis library's own resend can apply a write twice

**How it showed.** A trial of real Redis clients found it. A command that go-redis or ioredis sends again, after a timeout or a broken connection, can apply twice, as it can with Redis.
go-redis 9 also sends a whole pipeline again whose first command is refused. [That is mended](go-redis-repeats-a-pipeline.md), unless the refusal is made before any more of the pipeline has arrived.

**Cause.** The command has no ID, and the same bytes come from a client that wants a second write.

**Fix.** None is possible in a server, for that reason. [Turn resends off](../../docs/redis.md).

**Test.** `TestAWriteThatGoRedisSendsAgainAppliesOnce`, which is expected to fail.

A resend can also [reorder writes](go-redis-reorders-a-stream.md).

**Closed in 0.3.0, as behaviour.** One `INCR` of go-redis counted twice across a pause of 7 s on Redis 7.0.15 too. What was Drover's own is mended: a refusal invites no resend, and [a node that wakes does not run the first copy](paused-node-runs-an-old-write.md). `TestAWriteThatLosesItsReplyAppliesOnceForEachSending` replaces the test.
