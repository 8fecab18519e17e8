# A copy from when a node was alone serves old values

**How it showed.** An independent check copied the directory of a cluster of one node. Two nodes joined, and a write was confirmed. All stopped, and the copy was put back. It served the old value.

**Cause.** A replica [in doubt](copied-directory-votes.md) waits for the other voters that it knows of, and this one knew of none. It has the same bytes, and hears the same silence, as a cluster of one whose directory has been moved.

**Fix.** A replica in doubt that knows of no other voter does not campaign, and refuses calls, until all voters of a later descriptor have answered or the operator creates `trust-copy`. That also covers an old copy of a cluster that never grew, since an only voter
confirms writes alone. The node fails `/readyz` meanwhile, and its log and `status` name the file. A range that `drover recover` has just rebuilt is not in doubt: the operator has accepted the loss in its span.

**Cost.** A cluster of one node is down after each copy of its directory, move to another file system, `chown -R` or `chmod -R`, until the operator creates that file. So is any other range whose only voter is copied. A restart, a crash and a rename cost nothing.

**Test.** `TestACopyOfAClusterOfOneDoesNotServeOnceThatHasGrown`, `TestAMovedClusterOfOneServesOnceItIsTrusted` and `TestACopyOfTheOnlyVoterWaitsForTheOperator`.

A tester tried later nodes, recoveries, upgrades and restarts against the fix, and found that such a copy [still voted](lone-copy-votes-for-a-stranger.md), and that [a rebuilt range's parts waited](rebuilt-range-splits-on-a-copy.md).
