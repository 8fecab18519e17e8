# A range that had long been silent was still sent a whole credit of writes

**How it shows.** A range has answered nothing for 400 ms while its node serves another, and a Go client then makes 10,000 writes to it. At `d2d8ada0` the nodes got 6 or 7 calls in all, and the rest waited unsent.
With [the ledger](../decisions/ledger.md) they got 1,026, 1,027 and 2,050 in three runs, and each further node that the client tries has a credit of its own.
If the range stays silent, those writes end as unknown, where they were refused as not applied. No answer is wrong, and no other range waits.

**Cause.** [Nothing finds out that a range is silent](silent-range-takes-the-credit.md), so it may borrow all the credit that is free.

**How it was missed.** The limit of `TestNewCallsToASilentRangeWaitUnsent` was raised from 1,000 calls to the credit. [An independent check](../measurements/test-changes-of-0.3.md) put the old test beside it.

**Fix.** A range has no credit for writes once its node has served one that was sent 200 ms after the range's last answer. It then sends one in each 200 ms, since only one key may be held up, and any answer ends that.
Going by the order of answers needs no timer. Time alone would take every range for silent across a long round trip, in a cold start, and in a node's queue.

Calls that wait so are no sign of an overload. They wait for 4 s, like those that a range refuses, where 0.2.0 gave up after one: an election would otherwise fail them. Nor do they make the connection serve its other ranges newest first.

**Cost.** A lookup in a map for each write. A burst in the first 200 ms of a silence is still sent, as in 0.2.0, and so is one on a connection that has no other range to compare with.

**Test.** `TestFewCallsAreSentToARangeThatHasLongBeenSilent`, `TestASilentRangeIsSentOneWriteAtATimeAndRefusesNoneThatAnElectionDelays` and `TestNoRangeIsSilentBecauseItsNodeIsFar`.
