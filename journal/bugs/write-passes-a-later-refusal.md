# After a second, a Redis write passes a later refusal of its key whose reply has not left

**How it showed.** An independent tester paused two of five nodes. `SET k 1` got `TRYAGAIN`. `SET k 2` was refused for its sake, and that reply waited behind a slow write of another key.
`SET k 3` came 1.4 s after the first reply, while the second had not left, and got `OK` on 31 of 31 connections. At 0.6 s it was refused on all 16. A client that now repeats its refused writes undoes the third.
It has had the key's first error for over a second by then.

**Cause.** The second of steady input, like the 30 s of backlog, runs from the write that failed for a reason of its own. [Writes that are refused behind it give the key no more time](refusals-keep-each-other-alive.md), whether or not their replies have left.

**What was tried.** No doubt ended until every refusal of its key had left, and all that had arrived by then had been read. None of 31 passed.
But each command that is refused for that is itself a refusal that has not left. One connection wrote a key of a healthy range over 100 times a second, and ten times a second a key of a range that was down.
After one failure of the first key, all 1,872 of its writes from the 5th to the 20th second were refused. As it is, none of 1,934 is. So a range that is down would take healthy keys with it, and the change was not kept.
Any rule that keeps the promise does the same, as long as each write of the key arrives before the reply to the last can leave.

**Test.** `TestAWriteDoesNotPassALaterRefusalThatHasNotLeft`, which is expected to fail.

**Closed in 0.3.0, as behaviour.** The promise now says that a write which the guard refuses prolongs nothing: see [one final error](../decisions/one-final-error.md). `TestRefusalsSpreadToOtherKeysButDoNotKeepEachOtherAlive` replaces the test.
