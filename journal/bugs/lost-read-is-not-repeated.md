# A transaction of reads failed if its answer was lost

**Who found it.** An independent reading. We showed it with a stand-in for the nodes, and not on real ones.

**How it showed.** A range keeps no long answer for a retry, and a node may have no memory for one. The call then ended at once, although running it again is harmless. `Commit` and `ReadTogether` said `ErrNotApplied`, so no answer was wrong.

**Cause.** The router took every `Commit` for a write.

**Fix.** One that changes nothing backs off, and starts afresh under a new ID. The Redis port's key queues are unchanged.

**Cost.** While a node lacks memory for the answer, such a call is retried for as long as any refused one.

**Test.** `TestATransactionWhoseAnswerIsLostRunsAgainOnlyIfItChangesNothing`.

**A suspicion that was wrong.** The copy from Redis repeats a write after `ErrOverloaded`, without looking for `ErrUnknown`. By the code the two never come together: a write that may have applied stays in its range, and waits for credit in a queue that neither fills nor expires.
