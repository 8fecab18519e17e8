# A leader that could not commit left a write unanswered behind its own Resolves

**Who found it.** The simulator, in a seed of `TestTransactions` that another fix had redrawn. A put had no answer for 10 s.

**Cause.** A new leader held its writes until a majority had its first entries, and had lost that majority. Such writes are refused after half a second, from the head of the queue.
But the leader had a commit record to drop, and put a new Resolve at the head every 250 ms. So the head was never old enough. The put had 47 of them before it.

**Fix.** A call that goes ahead counts as having arrived no later than those behind it. So the queue stays in order of arrival.

**Cost.** A Decide that meets a queue which has been shut for half a second is refused with that, and gets no half second of its own.

**Test.** `TestCallsThatGoAheadKeepAQueueInOrderOfArrival`. No script shows it.
