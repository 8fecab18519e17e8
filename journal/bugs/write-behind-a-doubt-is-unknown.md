# A Redis write behind an unknown one ended as unknown too, long after the majority was lost

**How it showed.** An independent tester killed one real node of three and froze another's disk for 12 s. The increments in flight ended as `UNKNOWN`, as they may.
But on the same connections and keys, up to 7 of 16 that were sent 5 s later did so too. Only writes sent within 1.2 s may; later ones must get `TRYAGAIN`. New connections got that. No count was wrong.

**Cause.** After an unknown outcome a key's chain begins with a read that ends the doubt, and the next write was sent along behind it. A range without a majority holds each attempt before it refuses it.
A write therefore stops trying well before its deadline, but only the chain's head was asked, and a read tries to the end. So the deadline found the write in flight.

**Fix.** While a chain is in doubt and has only reads in flight, a write waits for the first of them to succeed. If none does it has never been sent, and is refused.

**Cost.** One more round trip for a write that comes before its key's doubt has ended.
Writes that are pipelined behind a write whose own outcome is still open [end with it](../../docs/redis.md#pipelines), as before.

**Test.** `TestAWriteBehindADoubtIsRefusedWhileTheRangeIsSilent`. On real nodes, no write that was sent over 0.1 s after the freeze was then unknown, and every range served within 0.2 s of the thaw.

**Independent test.** The test fails with the fix undone. On real nodes, 32 connections sent pipelines while the majority was paused, killed or cut off. Of 58,000 replies 1,322 were `UNKNOWN`; no write was out of order or applied twice, and no connection hung.
In one round of ten, where the majority ran for a few milliseconds every 1.7 s, writes behind a doubt took up to 5 s to be answered, not 2.5. The likely cause is that the unsent write gets its time anew when the node's own read succeeds. That [was mended](write-behind-a-doubt-gets-more-time.md) afterwards.
The checks `pipeline-refused`, `no-majority` and `disk-stall-two-busy` held. `disk-stall-two` failed, with seed 1515: one Redis write of 25, sent 12 s after two disks froze, was unknown and not refused. [Its cause was found later](stalled-majority-holds-a-write.md).
