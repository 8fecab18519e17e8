# A leader that could not apply its entries gave out a stamp that was too old, and a write ended as unknown

**How it showed.** In seed 91031195 at `5e5ccad4`, a write to a range with a majority ended as unknown after a second, when its retry was refused as forgotten. Memory was short, so sessions were kept for 6 s. No answer was wrong.

**Cause.** The leader's appends had been lost for 7 s, and committed just as its disk stalled. It told the client the clock of the last entry that it had applied.
Its successor had applied the rest, and with them had forgotten sessions that were used after that stamp.

**Fix.** While committed entries wait to be applied, a leader tells the clock of the last entry that it has proposed.

**Cost.** If that entry is lost, the stamp is ahead of the next leader's clock, and its session is kept for longer or its write is refused. No stamp can make a write apply twice. No format changes.

**What it leaves.** A stamp was still that old if [none of the waiting entries had committed yet](leader-that-cannot-commit-tells-an-old-clock.md).

**Test.** `TestALeaderThatCannotApplyDoesNotTellAnOldClock`. The seed passes at its commit with the fix.

**Independent test.** An independent tester read the change, and found no new fault. The test fails without it, and what it leaves now has a test too.
Another kept three real nodes over their budget for sessions, and six times delayed the leader's flushes and then killed it. All 900 `drover put`s succeeded, and none was lost. That shows no harm, but did not lose appends as the seed did.
