# A copy from when a node was alone votes for a replica that it has never heard of

**How it showed.** A tester of [the fix for such copies](copy-of-a-lone-node-serves.md) copied the directory of a cluster of one, and let the cluster grow. A fourth node gained a replica while the first was down, and stopped. The first returned, and
confirmed a write. Then it was put back from the copy, while only the fourth was up. When the others returned, the write was gone: in 3 runs of 3.

**Cause.** A replica [in doubt](copied-directory-votes.md) voted, and supported a lease, unless some other voter had yet to answer. This one knew of none. And once it had been told of some, it campaigned again, and won by its own vote, since its own descriptor still had no other.

**Fix.** A replica in doubt that knows of no other voter counts for nobody. One whose own vote is a majority campaigns only once all voters of the latest descriptor have answered, and none has a longer log.

**Cost.** None.

**Test.** `TestACopyOfTheOnlyVoterDecidesNothingWithOneStranger`. The run above kept its write in 3 runs of 3.

A tester recovered three nodes to one, then restarted, split and regrew that under load, with no copy involved. Nothing was lost or silent.
