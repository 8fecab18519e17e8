# One bad block of records costs every replica that has records in it

**How it showed.** The records of ranges that have split from one another lie side by side, and many share a block. One bad bit there gave up all those replicas, although their keys could be read.
In a cluster of one node `drover recover` could find no copy of them.

**Cause.** Only a replica's records say which keys it has, and how far its data reaches in its log. There was one copy of them.

**Fix.** In the four spaces that most replicas share, the records get tables of their own (`engine/crowds.go`), and those [have copies](one-bit-costs-all-data.md). Doing that for every space would double the tables of each flush on a
node that was filled by snapshots, so [the others' records](records-without-a-copy.md) have a mirror instead.

**Cost.** Up to eight more tables in a flush, and the records in them are written twice. Speed was not measured. Records that 0.1.0 wrote are protected once they have been written again, or compacted.

**Test.** `TestABadBlockOfRecordsCostsNoReplica`.
