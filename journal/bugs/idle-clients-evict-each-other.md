# Idle Go clients beyond the nodes' limits evicted other connections without end

**How it showed.** An independent tester opened 1,800 idle clients to three nodes that take 512 connections each. Each node then evicted 240 connections a second,
and a Redis client that sent a command every 5 s lost its connection every time. With the client as it was before [it began to follow the cluster](client-knows-only-its-seed.md), no idle one came back. No release had this bug.

**Cause.** An evicted client dialed again for its next lookup, within 3 s, and so evicted the next.

**Fix.** The wait between lookups doubles, up to 10 minutes, each time that a lookup needed a new connection and got one. It is 3 s again once a connection has lasted through a wait.
In the same case, evictions came to 29 a second over the first minute, and the Redis client lost its connection once, with 13 commands answered.

**Cost.** An idle client whose connections keep being closed hears of new nodes later. Crashes counted too, until [the wait was made to grow only at a full node](idle-client-misses-new-nodes.md). Calls do not wait for this. Idle clients beyond the limit still cause some evictions.
If all the nodes that the client knows are replaced within that wait, it never finds the cluster, and must be dialed again, as [before it followed at all](client-knows-only-its-seed.md).

**Test.** `TestAnIdleRouterThatKeepsLosingItsConnectionComesBackMoreSlowly`.

**Independent test.** An independent tester repeated the case with 1,800 clients: about 29 evictions a second, one lost Redis connection, and no failed write. The test fails without the longer wait, and passed 20 times with it.
All three nodes of an idle client then crashed four times in 25 s, and 25 s later were replaced within 7 s. The client was lost, in two runs of two. It was not with the wait kept at 3 s, after only one crash, or if the drained nodes ran for 50 s more.
