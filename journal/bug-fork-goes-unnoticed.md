# A witness can follow the other side of a fork

**Open.** Both cases begin with [a copy of blocks that has voted](bug-copy-of-blocks-votes.md).

**How it showed.**
1. Both histories had an election in the same term. On real processes the witness then followed the other side's leader, and its log was not set aside. [The status now warns](bug-fork-is-called-healthy.md), but the replicas may differ. In one run the system range did, and the witness panicked with `cannot follow`; such a node must be started empty, with its directory kept elsewhere.
2. The copy started five times or more before the witness returned. The two witnesses then find no fork, so only entries that are known to have committed are guarded, and nobody is warned unless one of those conflicts. Only a unit test has shown this.

**Cause.** Raft takes two entries with one index and term for the same. A sighting keeps four boots before the latest.

**Fix.** Not yet tried. For the first, a guarded replica would have to compare a checksum of its last entry with each other voter's before it follows or leads, which takes a new message.
For the second, a witness would have to keep each peer's whole history, in a file that is not written every second.

**Test.** `TestAForkWithinOneTermIsKept` and `TestTwoWitnessesFindAForkAfterManyBoots` are expected to fail.
