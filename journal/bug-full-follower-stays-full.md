# A node that is full while the others are not can stay full

**Mended for a leader that restarts, and otherwise open.**

**How it showed.** A full follower is sent nothing until its leader has seen the range shrink, and then only while half of its reserve is left. So it never got the deletes if the leader had restarted since,
if each range lost under about a quarter of its keys, or if it lacks more puts than that half can hold. Our own tests of full disks found it.

**Cause.** The deletes lie in the log behind puts, and a snapshot needs room beside the old copy. See [a full disk](full-disk.md#the-follower-that-stayed-full). That a range had shrunk was kept only in memory.

**Fix.** Each replica keeps it in a record, once the cluster has version 0.2, and snapshots carry it. Replicas may differ in it, so `verify` leaves it out.

**Why it is safe.** The record only decides whether a follower is sent entries that it lacks, which is always allowed.

**Cost.** A new kind of record, of a few bytes for each range that has shrunk.

**What is left.** The other two cases. Scanning more often would not do, since a shrink is judged from one scan to the next. The node could delete such a replica's data while the others have sound copies, and wait for a snapshot. That was not tried.

**Test.** The script `full_follower_after_leader_restarts`. `full_follower_of_a_range_that_shrank_a_little` shows what is left, and is expected to fail.

A tester of the fix read how the record passes through splits, snapshots, `verify` and a return to 0.1.0, and found nothing. It was not tried on real full disks.
