# A leader that could not commit gave out a stamp that was too old, and a write ended as unknown

**Who found it.** An independent test of [the earlier fix](leader-that-cannot-apply-tells-an-old-clock.md), and then the simulator, with seed 72004765 at `50ce3b88`.

**How it showed.** A write to a range with a majority ended as unknown after a second. It looked like a silence, and was none: its retry had been refused as forgotten. Memory was short, so sessions were kept for 6 s.

**Cause.** The leader's entries had waited for 15 s. Just before they committed, it told the client the clock of the last entry that it had applied. They then made the range forget sessions that were used after that stamp.

**Fix.** While entries wait to commit, a leader tells the clock of the last one, but at most a minute more than it has applied.
That had not been tried, since the stamp could be too far ahead if those entries were lost. But a stamp may lead by a minute for which a client counts on from a reading, and this reading serves only one write.

**Cost.** If the entries are lost, that write's session can be kept a minute longer. No format changes.

**What it leaves.** The same, in a range that had been idle for about a minute before. That stays part of [an open bug](refused-write-ends-unknown.md).

**Test.** `TestALeaderThatCannotCommitDoesNotTellAnOldClock`, and `TestTheClockOfLostEntriesIsNotTooFarAhead` for the limit. The seed passes at its commit with the fix.
