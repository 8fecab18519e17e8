# A node that is full while the others are not can stay full

This bug is open.

**How it showed.** A full follower is sent nothing until its leader has seen the range shrink, and then only while half of its reserve is left. So it never gets the deletes if the leader has restarted since,
if each range lost under about a quarter of its keys, or if it lacks more puts than that half can hold.

**Cause.** The deletes lie in the log behind puts, and a snapshot needs room beside the old copy. See [a full disk](full-disk.md#the-follower-that-stayed-full).

**What was tried.** Nothing more. The node could delete such a replica's data while the others have sound copies, and wait for a snapshot.

**Test.** The script `full_follower_after_leader_restarts`, which is expected to fail.
