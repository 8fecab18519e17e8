# A write in doubt ended as unknown because its stamp was far ahead

**How it showed.** An independent check read it in the code, and the simulator then showed it. All nodes were down for 20 s, so the range's clock lost that time, and a client's next [stamp](../decisions/stamps.md) was so far ahead.
The write's first attempt was held up, and the leader was far over its budget for sessions. The first retry ended the write as unknown, although a lost answer is to be recovered for 5 s. No release had it.

**Cause.** Such a leader refused a stamp that was over 6 s ahead as `Forgotten`, so that its client would read the clock again. But a write in doubt must keep its stamp, and for it that answer is the end.

**Fix.** The leader takes such writes, at a 32nd of the [pace of new sessions](new-sessions-pass-the-memory.md), and saves up a minute's worth: up to 20,000 on a node of 128 MiB. Beyond that it answers `Overloaded`, with a reading of the clock.
A write in doubt is then retried as it is, and any other takes a new stamp. No stamp changes while an attempt may apply.

**Cost.** Those sessions are kept for up to 132 s: about 5 MiB more for each leader's node, on a node of 128 MiB. While a hostile client uses up that room, a write in doubt or a Redis command with such a stamp may have to wait until it is only 6 s ahead, and can run out of time.

**Test.** `TestAWriteInDoubtIsNotGivenUpForItsStamp`.

**Independent test.** An independent tester read the change, and found no fault. The test fails without it. It was not tried on real nodes.
