# One bad block of records costs every replica that has records in it

This bug is open.

**How it showed.** The records of ranges that have split from one another lie side by side, and many share a block. One bad bit there gives up all those replicas, although their keys can be read. A larger cluster copies them
again. In a cluster of one node `drover recover` finds no copy of them.

**Cause.** Only a replica's records say which keys it has, and how far its data reaches in its log.

**What was tried.** The manifest and the journal [have copies](bug-one-bit-costs-all-data.md). The same would work here if the records had tables of their own, but that doubles the tables of each flush on a node
that was filled by snapshots. Doing it only where many ranges share a space was not tried.

**Test.** `TestABadBlockOfRecordsCostsNoReplica`, which is expected to fail.
