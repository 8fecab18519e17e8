# During an upgrade a snapshot took a forked log, although a member could prove the fork

It begins with [a copy of blocks that has voted](copy-of-blocks-votes.md), and was left by [the comparison before a snapshot](fork-is-replaced-unseen.md).

**How it showed.** An independent tester had the old disk replaced and switched off, before an upgrade was finished. The new member led. The witness returned, took its snapshot and gave up its log in silence, six times of six. With the upgrade finished it found the fork.

**Cause.** The receiver asked only the sender, once, and did not wait. The sender had itself come by a snapshot, and so did not know how the terms began. The third member did.

**Fix.** The receiver asks all members with each offer. It refuses a repair until one has answered that [goes back far enough](removal-takes-an-empty-answer.md), or for 1.5 s.
A rescue is not held up, since its range may be down. There the answers still race with the data.

**Cost.** Until an upgrade is finished, a voter's snapshot begins 0.2 s later, or 1.5 s if no member can tell, and `drover_snapshots_refused_total` counts the offers meanwhile. A node that needed 61 snapshots from 0.1.0 refused 488 offers, and caught up in 3 s as before.

**Test.** `TestASnapshotWaitsForAMemberThatRemembers` and `TestASnapshotDoesNotWaitLongForAnAnswer`. The tester's script now finds the fork in each of four runs.

Another independent tester had a node need up to 2,000 snapshots, from 0.1.0 and from this version, while a second node was killed, paused or stopped, and during a growth, a drain and the end of an upgrade. Nothing stalled, and the replicas agreed. The test fails without the fix.
If the second node fails during the wait, the ranges need snapshots that they would have had by then. Writing to them all took 0.4 to 1.6 s longer than before: at worst 3.9 s for 2,000 ranges, where it was 2.7 s.
