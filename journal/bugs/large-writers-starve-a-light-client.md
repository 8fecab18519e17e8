# Writers of large values starved a client with small ones

**How it showed.** Beside 100 clients that wrote values of 1 MiB, an independent check's light client got no write into some range for all 13 s of the overload.

**Cause.** A call may be sent with any credit at all. So each large writer had fifty times its share in flight, while the light client was held to the share itself, which was one write.

**Fix, in part.** The pool counts what its connections overdraw, and adds half of the average to every share. A held-back refusal still goes by the bare share.

**Cost.** Up to half as much again may be in flight during such an overload. Clients also wait less long before they take a node for silent, since that goes by the share.
An independent check could not tell any harm from the noise, with 300 or 800 large writers or with 2,000 small ones beside 300.

**What was left.** With nodes and clients all on three cores, that check saw one range take no write for 6.4 s in `overload-large-values`.
A later check saw 5.9 s in one of six runs on otherwise idle cores, 1.4 to 4.6 s in the others, and 12.5 s beside other clusters. No call failed 3 s after the overload.
**Traced.** The nodes' loops were waiting for Go's collector: 4.1 s of 6 in one trace. Connections, the log's buffer and copies of values nearly filled Go's 160 MiB of a node's 512, so it collected up to 27 times a second, while the caches' part lay half unused.
Ranges then lost their leaders. Besides, the pool learned of a large writer only from its second frame. And 800 writers pass the limit on connections, so thousands were closed and dialed again.

**Second fix, in part.** A crowded heap now borrows up to half of the row cache's part, while the process's resident memory shows that it is unused. That takes Linux, and does nothing once the caches are full, or at 128 MiB. A large call counts from its first frame.
With 800 writers, gaps fell from 8.3 s in two runs to 3.4 to 3.7 s in three, and about 300 large values were served in place of 20. The loan alone left 5.8 s. A node then held about 350 MiB in place of 230.
**But later, on a far busier machine, three runs had gaps of 6.8 to 8.6 s,** against 6.4 to 9.6 s without the fix, and 300 writers once left 7.7 s although collections were few. Nodes still spend their CPU on reading large writes only to refuse them.
Reading only four large frames at a time, and holding refusals back for longer or of more kinds, gave 2.0 to 5.0 s with the loan, in one or two runs each. That was too little to keep them, since they delay pings and refusals. Doing without the second connection did not help.
With 300 large writers, a few to 200 writes ran into their deadline of 10 s and ended as unknown. Some did so without this fix too.

**Third fix.** [The ledger](../decisions/ledger.md) has a large write book its room before it is sent, so nodes read no value that they will refuse. Large writes have credit of their own, and the first fix is deleted.
Go clients of 0.2.0 cannot book, so hundreds of those can still do this.

**Fourth fix.** A run with a gap of 5.3 s showed that the light client itself refused its writes, for all eight ranges of one node. The pool for small writes was divided among all connections that were heard, over a thousand, although only one sent any.
So it had credit for one write at a time, which took up to a second, and the newest call always got that. A pool is now divided only among the connections that use it.
In 13 runs, on cores that other work kept at two to eight runnable threads each, the longest gaps were 1.1 to 4.3 s, with a median of 1.6. All passed. Of four runs just before the fix, two had failed.
What remains is the time that a small write shares with large ones in its node's loop and storage. The run with 4.3 s was not traced.

**Test.** `TestACrowdedHeapBorrowsOnlyWhatIsUnused`, and `overload-large-values` of `tools/check`.
`TestLargeWritersAreNoRivalsForTheCreditOfSmallWrites` and `TestLargeWritersLeaveEveryRangeToALightClient`. **We once closed this bug too soon:** after the third fix the test passed several times, and then left a gap of 5.8 s in a full run of CI, where 5 are allowed. Before the third fix, on four cores, its 800 writers left gaps of 8 to 9 s in three runs of three; 300 left 2.0 and 4.4 s, and 100 at most 2.7 s.

**Independent test** of the second fix, in turns with a build without it, on four busy cores. The gaps were 3.6, 3.8, 4.2, 6.4 and 8.1 s with it, and 6.3 to 8.6 s in five runs without. Nodes of 512 MiB held up to 352 MiB, against 274.
But at 256 MiB, with 192 large writers in pulses while others filled the caches, [one node once reached 327 MiB](starved-small-node-passes-its-memory.md). So the tester made the loan stop at three quarters of `--memory`, where it had stopped at seven eighths.
The gaps were then 4.4, 4.6 and 8.3 s, and two runs at 256 MiB peaked at 205 MiB, where the loan had taken nodes to about 225.
