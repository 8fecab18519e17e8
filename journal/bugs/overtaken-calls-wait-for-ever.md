# Calls that were overtaken in a leader's queue were never refused

**How it showed.** CI failed on one seed of the simulator's `TestTransactions`: a sound node said nothing about a write for 15 s. Its range had one voter down, and the disk of another stalled.

**Cause.** A leader refuses the calls that have waited for 500 ms. It looked only at the head of its queue, which it took for the oldest. But a transaction's calls go to the head, with a new time of arrival.
A leader that can commit nothing tries to drop its commit records every 250 ms. So the head was always young, nothing was ever refused, and the queue grew for as long as the outage lasted.

It takes a leader that holds its writes back. Since [a silent voter's receipt is voided](leader-frozen-with-its-witness-expires-a-key-early.md), any leader with deadlines does that when it loses its majority.
The mistake itself is in 0.3.0, where only a new leader, or one that may have been frozen, waits so.

**Wrong guesses.** We first took the appends that were sent again and again for the fault, but the follower's disk was still stalled. We then looked among the calls that wait for a lock. Printing the queue showed it.
Two scripts passed without the fix, since a script's client gives up by itself.

**Fix.** A call that goes ahead counts as having arrived no later than those behind it. So the queue stays in order of arrival. Reads have the same queue, and the same fix.
Two seeds showed the bug, and it was mended twice. The other fix searched the queue for its oldest call, and was taken out again.

**Cost.** A Decide that meets a queue which has been shut for half a second is refused with that, and gets no half second of its own.

**Tests.** `TestCallsThatGoAheadKeepAQueueInOrderOfArrival`, and `TestAWriteThatIsOvertakenIsStillRefusedInTime` in the simulator, which got no answer before. It was not shown on real nodes.
