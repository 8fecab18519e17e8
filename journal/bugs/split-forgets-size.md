# A split forgot what had been written to an empty range

**How it showed.** An independent tester of the clients set and deleted a lock in an empty range, loaded 100,000 keys, and split it. `DBSIZE` then said 10,000, and both ranges showed 0 B, until they were written again.

**Cause.** The parts of a split are scanned if the whole was thought to hold anything. A range whose writes have so far cancelled out is not expected to grow, so it was thought empty until its next scan. The split dropped the count of writes that made that scan due.

**Fix.** If such a scan is due, or writes are under way, the leader first proposes a guess at the size, so that the parts are scanned. The split itself is applied as before: `verify` compares the estimate between replicas, and some may run 0.1.0.

**Cost.** One more entry before such a split. Up to 16 keys, which make no scan due, can still go uncounted; `DBSIZE` allows that many for each range.

**Test.** `TestASplitDoesNotForgetWritesToARangeThatWasEmpty`. The tester's case now counts 100,000 at once.

**Independent test.** The test fails with the fix undone. 24 ranges were churned or emptied, then loaded and split at once, or split while being loaded. In four runs, two of them with a node killed, `DBSIZE` was within 0.4% of 48,000 and `verify` agreed; the program from before counted 32,000. Beside 0.1.0 `verify` agrees too, but a split that the old node leads still forgets, since the fix is the leader's. That is [still open](old-leaders-split-forgets-size.md).
