# Writers of large values starved a client with small ones

**Still open in part.**

**How it showed.** Beside 100 clients that wrote values of 1 MiB, an independent check's light client got no write into some range for all 13 s of the overload.

**Cause.** A call may be sent with any credit at all. So each large writer had fifty times its share in flight, while the light client was held to the share itself, which was one write.

**Fix, in part.** The pool counts what its connections overdraw, and adds half of the average to every share. A held-back refusal still goes by the bare share.

**Cost.** Up to half as much again may be in flight during such an overload. Clients also wait less long before they take a node for silent, since that goes by the share.
An independent check could not tell any harm from the noise, with 300 or 800 large writers or with 2,000 small ones beside 300.

**What is left.** With nodes and clients all on three cores, that check saw one range take no write for 6.4 s in `overload-large-values`.
A later check saw 5.9 s in one of six runs on otherwise idle cores, 1.4 to 4.6 s in the others, and 12.5 s beside other clusters. No call failed 3 s after the overload.
The cause of these gaps was not traced, and no fix for them has been tried. The clients shared the nodes' cores, so part of a gap may be their own.
With 300 large writers, a few to 200 writes ran into their deadline of 10 s and ended as unknown. Some did so without this fix too.

**Test.** `TestSmallCallsGetAShareLikeLargeOnes`, and `overload-large-values` of `tools/check`.
`TestLargeWritersLeaveEveryRangeToALightClient` is expected to fail. On four cores its 800 writers left gaps of 8 to 9 s in three runs of three; 300 left 2.0 and 4.4 s, and 100 at most 2.7 s.
That depends on the machine's speed, so a pass on many cores proves nothing. `.ci/run` runs it, and [fails only if something crashes](test-changes.md#the-test-of-a-starved-light-client-runs-in-ci).
