# A power cut tears the log's parity, and a bad page then costs the store

**How it showed.** An independent tester suspected it, and a random test on the simulated file system showed it. After 4,483 power cuts during the sync of `MARK`, one bad sector cost the store 667 times and an entry 242 times, a fifth in all.
That took a bad page at the very start after the cut, since each start writes a new parity. No release had a parity.

**Cause.** Each sync wrote [the parity](bad-log-record-costs-the-store.md) over the last one, in nine sectors, of which a power cut may keep any.

**Fix.** `MARK` has two slots, which take turns. If one is torn, a start uses the other, which is a frame behind. The first mark says how far the rebuilt log must reach, so no frame can be dropped unnoticed.
It must be the twin for exactly that end, which rules out [that 0.1.0 has run](parity-drops-writes-of-the-first-version.md). That version reads and writes only the first mark, so there is no gate.

**Cost.** `MARK` has three pages, and every other sync writes all three in place of two. There is no further write or sync. In three interleaved runs of `BenchmarkSteady` on a very busy VM, the median sync of a recycled file took 272 to 405 µs, against 262 to 315 before. A cluster's throughput was not measured.

The same test now loses the store 67 times in 4,594, and an entry 6 times, in logs of about ten pages. The earlier parity does not cover the last frame, so a bad page there still costs what it did.
That frame cannot be dropped: the disk looks the same if it was confirmed, and its parity has rotted too.

**Test.** `TestABadPageIsRebuiltAfterAPowerCutHasTornTheParity`, and `TestAnEarlierParityIsNotUsedOnceTheFirstVersionHasWritten` for what must not be rebuilt.

**Independent test.** Real nodes on ext4 and XFS restarted 948 times under load, mostly after power cuts, and 597 times with a sector of the log or of `MARK` unreadable, zeroed or garbled. They went back to 0.1.0 84 times, and came from the build with one parity 65 times.
No key read wrong, of 2.5 million confirmed writes. With cuts aimed at the sync of `MARK`, a torn parity and a bad page before the last frame cost nothing in 46 cases of 46. With one parity, 17 bad pages of 19 left keys unavailable.
A bad page of the last frame cost an entry or the store 15 times in 16, as said above. Without the fix the first test fails, and without the check of the twin the second.
