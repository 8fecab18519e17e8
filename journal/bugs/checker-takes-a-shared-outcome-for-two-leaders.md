# The simulator took a retry's shared outcome for a second leader

**How it showed.** `TestTransactions`, seed 671: "n3 serves commit ... in term 10, after term 11 committed".

**Cause.** The checker was wrong, and the answer right. A Commit reached n3 at 20.936 s. n3 sent its Decide to both followers as entry 234, and was paused. n1 was elected, and answered a retry from that entry. At 22.728 s n3 woke to another retry, which waited for the first try, and to its followers' old answers. It applied entry 234 and gave both tries that outcome.
The checker demanded that no later term have committed when a request arrives. That holds for a write that needs an entry of its own. A retry that waits for its first try needs none, and a committed outcome is true for good.

**A wrong guess.** We suspected the new confirming of reads. It has no part in this answer.

| Option | Outcome |
|---|---|
| Have the leader confirm itself before it answers such a retry | A round trip for an answer that cannot be wrong. Not built |
| Excuse every write that has committed | It would hide a deposed leader that answers for another's entry. Not built |
| **Excuse only a retry that shares an outcome** | Chosen |

**Fix.** The same Commit must be unanswered on that node when the retry arrives, must have arrived before any later term committed, and must have committed in that range in the answering leader's own term. All else is judged as before, and the history still checks the values.

**Test.** `TestADeposedLeaderAnswersARetryWithItsFirstTrysOutcome` broke the old rule in the same way. It also checks that the transaction applies once.
