# A hundred writers of large values get nothing served, and exhaust a small node

**How it showed.** 100 clients kept 8 puts of 1 MiB open each, on three nodes of 512 MiB that serve 190 a second to one client. They were served 5 a second, and writes ended as unknown. The same load took a node of 128 MiB to 218.

**Cause.** There were three.
- A call may be sent with any credit at all. The node read each megabyte, refused it, and so gave the credit back at once. Refusals did not shrink the pool. The nodes did little else but read and refuse.
- The limits on writes in flight were fixed: 128 MiB of requests, 32 for each peer, 64 unsynced and 64 for storage. That is more than a small node's heap, so the collector ran without a pause.
- Redis commands with large values could take the clients' whole budget, and leave none for the requests that they turn into. The rest were refused as fast as they could be read.

**Fix.**
- A node holds back its refusal of a call that costs more than the connection's share, for as long as that share would take to pay for it, and at most a second. That works with clients of any version. Refused bytes count as late work, so the pool shrinks.
- Unanswered calls of over 4 KiB may hold 1/64 of `--memory`, counted apart from small ones. Each later stage may hold 1/16, or its old limit if that is less. A large frame from a peer gets its buffer in one piece.
- A Redis command with a value of 32 KiB or more is charged for the router's copy, and waits up to half a second while the budget is nearly spent.
- Below 256 MiB the row cache is smaller, by 40 MiB at most, and storage's share by 12, since the program itself does not shrink. With 16 MiB less, the smallest node passed its 160 MiB in 3 runs of 10 on 32 busy cores.
- Large requests take turns to reserve their room. Before, as many as there are cores could pass the budget together. Redis commands, and answers, still can: they do not reserve.
- A write that has been refused as overload is not tried again in the last quarter of its time, or the last second.

Go's limit on the heap is as it was, except that with cgo it gains what storage gives up: 52 MiB for 40 on the smallest node. Raising it alone cured the collapse too, but broke the promise on memory.

**Cost.** A small node takes fewer large values at once: at 512 MiB, 8 MiB for the node and 4 for a range, in each round trip to its peers. The others are refused, and the client tries them again.
A node of under 1 GiB also refuses small writes sooner when its storage stalls. One of 128 MiB has a row cache of 8 MiB, where it had 48, so more of its gets go to storage.

**Test.** `TestAnOverloadOfLargeValuesCausesNoCollapse`, and `TestAnOverloadOfLargeValuesCostsOnlyTime`, which wants half of the best rate and got 127 of 214 puts a second.
`TestLargeValuesStayWithinMemory` runs at the least `--memory`. `TestOnlyACallBeyondItsShareWaitsForItsRefusal` and `TestLargeAndSmallWritesHaveLimitsOfTheirOwn` check the parts.
[A few Redis writes](overload-ends-redis-writes-unknown.md) can still end as unknown.
