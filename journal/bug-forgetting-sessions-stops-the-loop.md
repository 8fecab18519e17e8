# A range forgets all its old sessions in one step (open)

**How it showed.** Forgetting 40,000 sessions held the node's loop for 25 ms, and a million would for a second. It takes a client that opens that many sessions with one range within a few seconds.

**Cause.** The entry that passes a quarter of the retention has every replica look at all sessions, and delete each old one's record in that batch.

**What is left to try.** Forget a bounded number for each entry. Replicas must stay equal, also beside 0.1.0, so that needs a new kind of entry, and sessions kept in order of use. It has not been tried.

**Test.** `TestOneEntryForgetsABoundedNumberOfSessions`, which is expected to fail.
