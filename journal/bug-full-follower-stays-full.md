# A node that is full while the others are not can stay full

**Mended for a leader that restarts and for ranges that shrink only a little, and otherwise open.**

**How it showed.** A full follower is sent nothing until its leader has seen the range shrink, and then only while half of its reserve is left. So it never got the deletes if the leader had restarted since,
if each range lost under about a quarter of its keys, or if it lacks more puts than that half can hold. Our own tests of full disks found it.

**Cause.** The deletes lie in the log behind puts, and a snapshot needs room beside the old copy. See [a full disk](full-disk.md#the-follower-that-stayed-full). That a range had shrunk was kept only in memory.

**Fix.** Each replica keeps it in a record, once the cluster has version 0.2, and snapshots carry it. Replicas may differ in it, so `verify` leaves it out.

**Why it is safe.** The record only decides whether a follower is sent entries that it lacks, which is always allowed.

**Cost.** A new kind of record, of a few bytes for each range that has shrunk.

**A range that shrinks a little.** To scan more often would not do, since a shrink is judged from one scan to the next, and to heed any delete would let a mixed workload use up the reserve.
So each replica now guesses, in memory, by how much its latest deletes outweigh the puts among them. If that passes 1/64 of the range while a follower is sent nothing, the leader scans, and any loss that it finds counts as a shrink.
That costs such a range a scan every 5 s at most. A restart forgets the guess, if it comes before the scan. On a real full disk, deleting an eighth of 300 MiB gave 34 MiB back within 15 s.

**What is left.** A follower that has used half of its reserve, as on more puts than that can hold. To send it a snapshot in place of the log would not do: that needs room beside the old copy, and a range of the default size is
twice half of the least reserve. The node could delete such a replica's data once two other copies have been read in full, and wait for a snapshot. That was not tried.

**Test.** The scripts `full_follower_after_leader_restarts` and `full_follower_of_a_range_that_shrank_a_little`. `full_follower_without_reserve` shows what is left, and is expected to fail.

A tester of the first fix read how the record passes through splits, snapshots, `verify` and a return to 0.1.0, and found nothing. It was not tried on real full disks.
