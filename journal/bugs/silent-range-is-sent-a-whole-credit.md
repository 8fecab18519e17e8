# A range that has long been silent is still sent a whole credit of writes

Status: open.

**How it shows.** A range has answered nothing for 400 ms while its node serves another, and a Go client then makes 10,000 writes to it. At `d2d8ada0` the nodes got 6 or 7 calls in all, and the rest waited unsent.
With [the ledger](../decisions/ledger.md) they got 1,026, 1,027 and 2,050 in three runs, and each further node that the client tries has a credit of its own.
If the range stays silent, those writes end as unknown, where they were refused as not applied. No answer is wrong, and no other range waits.

**Cause.** [Nothing finds out that a range is silent](silent-range-takes-the-credit.md), so it may borrow all the credit that is free.

**How it was missed.** The limit of `TestNewCallsToASilentRangeWaitUnsent` was raised from 1,000 calls to the credit. [An independent check](../measurements/test-changes-of-0.3.md) put the old test beside it.

**Not tried.** A range could stop borrowing while it has calls in flight and has had no answer for `admission.Late`. That needs measuring across long round trips and in a cold start, where every range looks like that.

**Test.** `TestFewCallsAreSentToARangeThatHasLongBeenSilent`.
