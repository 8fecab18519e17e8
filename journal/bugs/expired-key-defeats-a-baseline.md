# One expired key made `recover` leave out a part's surviving writes

**Who found it.** An independent test of recovery, on real nodes. No release has [baselines](recover-stops-at-a-dropped-split.md) with this fault.

**How it showed.** An old disk was set aside with a key that had 15 s to live. The range split, the parent dropped that entry, and the key expired.
The part then took writes, and all its copies got a bad block. `recover` gave it the old disk's values, although its logs had every write and a baseline.

**Cause.** A baseline is taken at the range's first write, but a sweep is no write. It removed a pair that the old copy still had, so the two hashes differed. A sweep by the parent did the same.
Nothing else changes a range's pairs unseen: the commit of a lock that it was born with is a write, and so follows the baseline.

**Fix.** Both hashes leave out the keys that have expired by the baseline's clock. No write can tell those from missing ones.
A merge starts a new clock and drops the marker, but only once no key has a deadline. So if the markers differ, the recovery leaves out all of the copy's keys that have one.

When the hashes match, the recovery deletes the keys that it left out. The baseline's records may say that nothing is left to sweep, and a later merge would then bring them back for good.

Taking the baseline before the first sweep would have been shorter. But it would miss the parent's sweeps, and the entry could be truncated long before the first write.

**Cost.** A recovery keeps the names of those keys in memory. A baseline from an earlier build of 0.4.0 does not match if its range held an expired key.

**Tests.** `TestARecoveryReplaysAPartPastADroppedSweep` and `TestARecoveryReplaysAPartPastADroppedSweepAndMerge`.
