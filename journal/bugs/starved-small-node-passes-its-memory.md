# A small node that was short of CPU passed its limit on memory

**Closed, since nobody can repeat it.** It was what was left of [the collapse under large values](large-values-collapse.md).

**How it shows.** `TestLargeValuesStayWithinMemory` has 100 clients write values of 1 MiB to nodes of 128 MiB, which may take 160. On a machine whose 32 cores were all taken by other work,
a node reached 171 and 180 MiB, in 2 runs of 8. Storage's share was then cut by a further 12 MiB, and seven runs on a quiet machine peaked at 115 to 143. It was not run on a saturated one again.
An independent tester once saw a node of 256 MiB reach 327, of 320 allowed, under 192 such writers in pulses while others filled its caches. That was 1 of 11 runs with [the heap's loan](large-writers-starve-a-light-client.md) as it first was; 11 without it reached at most 286.
It was not traced, so whether the loan was to blame is not known. The loan now stops 32 MiB sooner on such a node.

**Cause.** The requests in flight, their copies and the connections' buffers fill Go's part of the memory, so the collector runs without a pause. Whatever is allocated while a collection is held up comes on top.

**What was tried.** Smaller caches, and reserving room in turn. Not yet tried: reading no large request while the heap is over its limit.

**Since [large writes book their room](../decisions/ledger.md),** the test has been run four times with all nodes and clients on one crowded core. No node passed 106 MiB. But those runs served only 0 to 31 puts in their 10 s, so they put little pressure on the heap.
Redis clients and Go clients of 0.2.0 cannot book, and were not tried.

**Large writers have not shown it since.** After [replicas began to pay for their reads](rewrites-in-many-ranges-exhaust-a-node.md), that test ran seven times on four cores of a machine with about three runnable threads to a core:
four times beside six busy loops, and three times with 32 threads in each node. It served 99 to 266 puts, and no node passed 114 MiB of its 160.
`TestLargeValuesOfRedisClientsStayWithinMemory` does the same with 100 Redis connections, which cannot book. In six such runs it served 139 to 317, and no node passed 112.
So we added no further mechanism. Go clients of 0.2.0, and the case of 256 MiB, were not tried, and so it stayed open.

A peak of 322 MiB in `TestCostlyRequests` was at first put down to this bug. It had [another cause](programs-read-before-they-pay.md), which is fixed.

**Nor has 0.5.0 shown it.** Go clients of 0.2.0 are now refused. The first test ran six more times, on four cores that six or eight busy loops shared, of a loaded machine.
Nodes of 128 MiB peaked at 113, 106 and 111 of their 160, and nodes of 256 MiB at 240, 236 and 231 of their 320. The tester's own load, of 192 writers in pulses, was not run again.

**Test.** The two above would fail if it came back.
