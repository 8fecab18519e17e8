# A node that had started a hundred times, and lost its large packets, could not reach a restarted peer

**How it showed.** An independent tester of [the longer handshake](boots-are-told-too-late.md) started one node of three 150 times, and then dropped its packets of over 1,400 bytes. A second node was restarted, and the third killed.
No write succeeded, however small, until the network was mended 20 s later, in two runs of two. With 40 starts, or with the build from before that change, there was no gap.

**Cause.** A handshake used to fit in one small packet. A whole history does not, and no lane is used before it has passed, so the two nodes had not even heartbeats.

**Fix.** A hello or a welcome of over 1 KiB goes in small packets, [as a TLS handshake does](mute-node-keeps-the-longer-log.md).

**Cost.** A system call for each KiB of such a handshake.

**Test.** `TestAWholeHistoryPassesWhereLargePacketsAreLost`. On real nodes, two runs of that case now had no gap.

**Independent test.** The test fails with the fix undone. Two real nodes that had both started 1,740 times, and then over 2,800, met anew with the third dead, with and without TLS. Packets of over 1,400 or 1,200 bytes were lost in both directions, or 5% of all, or both.
Each of the 20 runs took a write within 3.7 s of the start, much as without a fault. With the fix undone, none was taken in 20 s while large packets were lost. Long delays were not tried.
