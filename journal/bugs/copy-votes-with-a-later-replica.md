# A copied directory votes with a replica that it gained after the copy

**How it showed.** B was copied before it had any replica. It then took a voter's place, and helped A to confirm a write that C lacked. A stopped, and B was put back. C, which had not saved
what it saw of B, sent B a snapshot, and the two served the old value.

**Cause.** A copy's [doubt](copied-directory-votes.md) ended once the replicas that it had were caught up, which for B was at once. A replica that arrived later voted as usual.

**Fix.** The doubt also lasts until the node reaches a planner, its range map has no gap, and every voter that the map lists on this node has arrived and caught up.

**Cost.** Without a planner the `Warning` stays, and a restart or a split asks all voters again. Replicas that have caught up vote as usual meanwhile.
A promotion that no node has yet reported to the planner is still missed, which no run has shown.

**Test.** `TestACopyDoubtsAReplicaThatItGainedLater` on real processes, and `TestACopyStaysInDoubtWhileItLacksAVoter`.

A tester restarted nodes from copies under load, and found no doubt that kept a range down while all voters were up. The test fails without the fix.
