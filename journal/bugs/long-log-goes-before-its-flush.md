# A power cut just after a missed split lost what the leftover had not flushed

**How it showed.** In the simulator. A voter restarted, applied 20 MiB of its log again, and heard that it had been removed from the left part of [a split that it had missed](missed-split-deletes-the-other-part.md).
Its power failed 150 ms later. The right part's other voters were lost, and `drover recover` found none of those writes.

**Cause.** A tail holds at most 16 MiB. For more, `Store.keepTail` asked for a flush and did not wait for it, so the tombstone could be durable before the data.

**Fix.** If its tail might not hold all that is unflushed, such a replica is neither retired nor replaced by a snapshot until the flush has ended (`Store.awaitsFlush`).

**Cost.** That removal or snapshot waits for one flush.

**Test.** `TestALeftoverIsDurableBeforeItsLongLogGoes`.
