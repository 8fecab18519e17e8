# A witness can follow the other side of a fork

Both cases begin with [a copy of blocks that has voted](copy-of-blocks-votes.md).

**How it showed.** An independent check of [the guard against forks](forked-log-is-overwritten.md) found two gaps.
1. Both histories had an election in the same term. On real processes the witness then followed the other side's leader, and its log was not set aside. [The status warned](fork-is-called-healthy.md), but the replicas could differ. In one run the system range did, and the witness panicked with `cannot follow`.
2. The copy started five times or more before the witness returned. The two witnesses then found no fork, and nobody was warned. Only a unit test showed this.

**Cause.** Raft takes two entries with one index and term for the same. A sighting kept four boots before the latest.

**Fix.**
1. A replica that shares its range with a suspect takes none of its own entries for its leader's until it has compared them (`replica/compare.go`). Where an append joins its log, it asks the leader for a checksum of the eight entries that end there, and drops
   appends until that comes. Entries that an append repeats are compared byte for byte. A difference, or a leader that lacks a committed entry, sets the store aside as any fork does. That holds for whichever side follows. Every replica notes
   where its leader's log joined its own, so it still compares if the suspect is found a moment later.
2. A witness keeps every boot that a store has told it of: up to 4,096 for each, and 16,384 for all together. Those before the last four are in `peer-boots.json`, which is written only when a peer has booted.

With an election forced on both sides, on real processes, no store was set aside in 4 runs before the fix, and one was in each of 4 runs after it. With every replica made to compare, 1,000 seeds each of `TestSeeds` and `TestDisasters` found no false fork and no silence.

**Cost.** Two new kinds of message, and a new file that 0.1.0 ignores. A replica with a suspect follows each new leader two round trips later, and reads up to eight entries on the loop, as does its leader. Until an upgrade is finished it asks, but does not wait.
What witnesses send each other when they connect grows by about 60 bytes for each boot of a peer, to about 1 MB. [A later fix](fork-outlasts-its-evidence.md) changed that, and found more forks.

**Test.** `TestAForkWithinOneTermIsKept`, `TestLogsAreComparedWhereTheyJoin`, `TestALeaderWithAShorterLogOfTheSameTermIsNotFollowed`, `TestTwoWitnessesFindAForkAfterManyBoots` and `TestAWitnessKeepsMoreBootsThanAHandshakeTells`.

A tester read the fix for false forks, replicas that wait for ever and notes that outgrow their limit, and found none. Its tests fail without it.
