# One full disk and one sick node left a range silent

**How it showed.** With one disk full and another stalled, deletes and reads were refused for as long as both lasted. With one disk full and the leader's appends lost, a put ended as unknown after 30 s. Had the sick node died, the range would have answered.

**Cause.** A stalled voter counted as one with room, so the leader sent the full voter nothing. And a full follower counted toward the quorum of a leader that committed nothing, since its silence is excused.

**Fix.** While some voter is full, one that is stalled or has been silent for a second does not stand in for it. Nor does one that has asked for a snapshot for that long: it may have lost an entry that only the full voter can commit, which the simulator found later. A full follower does not keep a leader in place that commits nothing and is ignored.

**Cost.** A second of silence from the third voter sends a full disk its backlog.

**Test.** `TestAFullDiskTakesReadsAndDeletesWhileAnotherHasStalled`, `TestALeaderWhoseAppendsAreLostMakesWayBesideAFullDisk`, and the scripts `full_disk_beside_a_stalled_one`, `full_disk_beside_a_lost_entry` and `full_follower_props_up_its_leader`.
The simulator now counts on a full disk for reads.
