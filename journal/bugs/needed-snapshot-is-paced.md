# A snapshot that a range needed for its majority stayed paced

**How it showed.** With `move-rate 1MB`, one node was getting snapshots when the disk of their sender filled. All six ranges took no write for the 20 s that the test waited.
The same happened in the simulator if the other follower acknowledged nothing while its heartbeats went on, or if the leader's appends were lost.

**Cause.** `majorityWithout` always counted the sender, even when it was full, and judged the other voters by their nodes' heartbeats, and not by whether the range commits.
And a leader whose appends were lost got a fresh 2 s once the copy had ended.

**Fix.** A full sender and a follower that ignores its leader are not counted. Whatever the nodes say, a snapshot is also a rescue if the range has committed nothing for a second, or if its sender has tried in vain to find a leader.
A leader that another follower already ignores gives the receiver 1 s. The longest silence on real nodes is now 1.2 s.

**Cost.** A range that stalls for a second starts its voter's snapshot again, unpaced. Such a snapshot may use half of a full disk's reserve.

**Test.** `TestSnapshotsFromAFullDiskAreNotPacedWhileWritesWaitForThem`, and the scripts `full_sender_keeps_its_pace`, `deaf_follower_keeps_snapshot_paced`, `silent_voter_makes_snapshot_a_rescue` and `ignored_leader_hides_behind_snapshot`.
Seeds now have a fault, `crawling-moves`, under which a paced snapshot outlasts the other faults.
