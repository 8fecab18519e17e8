# A node that lacks its last acknowledged entry panics at every start

**How it showed.** A follower came back from a copy taken a moment before its last acknowledgement, while its leader stayed up. No heartbeat of its node had
reported that entry, so no witness caught it. It died at each start with `tocommit(11) is out of range [lastIndex(10)]`, until every range concerned had changed its leader.

**Cause.** A leader's record of what a follower has acknowledged never falls, and its Raft heartbeat names that entry as committed. Raft panics if the log ends before it.
If the log has an older entry in that place, Raft commits the wrong one, and says nothing.

**Fix.** Such a heartbeat proves that the disk has forgotten a synced write, so the store retires (`checkAcknowledged`). The heartbeat now also carries the entry's term,
in a field that 0.1.0 reads and ignores. The leader does not lower its record instead, since the follower may have helped to commit the entry.

**Test.** `TestALogThatLacksAnAcknowledgedEntryStopsItsStore`, and `TestAFollowerWithAShortenedLogDoesNotCrashAtEveryStart` on real processes.
