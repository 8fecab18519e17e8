# `drover recover` cannot read a replica whose records are damaged

This bug is open.

**How it showed.** A bad block holds the records of a replica that has a space to itself, as after a snapshot or a recovery. The replica is given up, and a larger cluster copies it again. If it was
the last copy, `drover recover` does not see it, although most of its keys can be read.

**Cause.** Only the records say which keys are the replica's, and how new they are.

**What was tried.** [Records that many replicas keep side by side have copies](bug-bad-block-of-records.md). Taking the bounds of the others from their logs or from the range map was not tried.

**Test.** `TestAnArchiveHasAReplicaWhoseRecordsAreDamaged`, which is expected to fail.
