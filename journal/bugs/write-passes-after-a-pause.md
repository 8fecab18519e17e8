# A write that arrived while its node was paused passed one that then got `TRYAGAIN`

**How it showed.** An independent tester of the clients had 100 connections send `SET k first` to a range that was down, paused their node for 2.6 s, and sent `SET k second` meanwhile.
Up to 78 of them got `TRYAGAIN` and `OK`.

**Cause.** When the node woke, the first write's time had run out, and its reply left before the reader ran. The reader had begun to wait on an empty socket, so it took the connection to have been quiet since the reply.

**Fix and cost.** A doubt now lasts until [all that had arrived when its reply left](write-passes-a-getset-without-room.md) has been read. Whoever sends the reply asks the kernel, and does not depend on the reader.

**Test.** `TestAWriteThatCameDuringAPauseDoesNotPassOneThatWasRefused`. In the first case, run again, none of 400 passed.

Another independent tester reran that, and none of 400 passed. The test fails without the count. Pauses aimed at the instant of the reply found [a narrower case](write-passes-a-held-up-refusal.md).
