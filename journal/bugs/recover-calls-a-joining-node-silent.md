# `recover` called a node silent that was in the middle of joining

**How it showed.** Once, `TestRecoverReadsStoresThatAreSetAside` ended with "there is no answer from n10005", and the advice to name that node as lost. It was running.

**Cause,** by reading. When a node with kept files waits to join, a recovery rebuilds the system range first, and then takes its census again. A wiped node joins at that moment too. It is in the member list before it runs its store,
so it answered without an ID, and its entry counted as a store that does not answer. That is a refusal, which the command does not retry.

**Fix.** If the node at a silent member's address has that member's token, the census ends as unavailable, and the command asks again.

**Cost.** One more greeting for each silent member, which takes up to a second if its machine is gone.

**Test.** `TestAStoreThatIsJustJoiningIsWaitedForAndNotCalledSilent`.
