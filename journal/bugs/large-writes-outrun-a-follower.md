# Large writes outran a follower, and small ones ended as `UNKNOWN` behind them

**How it showed.** In `overload-large-values` of an independent check, 100 Go clients write values of 1 MiB. Small Redis writes of other clients ended as `UNKNOWN` in every run, and a light client could go 6 to 8 s without a write.

**Cause.** There were two.
- A commit needs only the quicker follower, so nothing slowed large writes for the other. Up to 27 MiB queued on the Raft connection to its node. What that node's own ranges and Redis clients waited for was in the same queue.
- The log kept no buffer of over 4 MiB, and a new one grew by a quarter at a time. A node that was behind had larger frames, spent most of its loop on copying them, and so fell further behind.

**Fix.**
- While over 512 KiB wait to be sent to a live follower's node, large writes to its ranges have an eighth of their usual room. The others are refused before they are proposed, and their clients try again.
- A frame's buffer doubles. A large one is kept for 256 frames after it was last needed, if it is within 1/32 of `--memory`.

These are runs with one seed, on four cores of a busy machine:

| | Ended as `UNKNOWN` | Large values in 10 s | Longest gap between writes, s |
|---|---|---|---|
| Before | 15, 19 | 568, 601 | 3.3, 3.6 |
| Only the buffer | 10 | 646 | 4.1 |
| Only refusing large writes | 6 | 758 | 4.2 |
| **Both** | None in five runs | 724 to 938 | 2.1 to 4.3 |
| Neither, but a round reads 4 MiB of each peer | 21 | 509 | 8.1 |
| Both, and sockets keep their large buffers | 2 | 853 | 4.2 |

**Cost.** A follower that stays behind, as on a slow link, cuts the large writes in flight to its ranges to 1/512 of each leader's `--memory`, or to one. In a burst the log's two buffers can hold 1/16 of `--memory`.

**Test.** `TestFewLargeWritesAreTakenWhileAFollowerIsBehind` and `TestALargeBufferIsKeptOnlyDuringABurst`. [A node that is starved enough](overload-ends-redis-writes-unknown.md) can still end a write as unknown.

**Independent test.** Three nodes of 128 MiB took values of 64 or 256 KiB from 24 to 100 Redis clients, while one node was paused, cut off, stopped for 93% of the time, killed, or on a link of 10 to 100 Mbit/s.
No confirmed write was lost, `verify` agreed, no small write failed, and no node passed 117 MiB. Each test fails with its half of the fix undone.
The slow link has a further cost. With 24 writers, 3 to 5 of 560 to 1,600 large writes got `TRYAGAIN` after 2 s in four of five trials, and none did while that node was dead.
The build before refused none in such trials, but ended 1 and 7 as `UNKNOWN` in two of five. With 100 writers this build ended 2 of 5,271 so, and the one before none. With `--memory` of 1 or 4 GiB none failed.
Links with a long round trip were not tried.
