# A fork went unnoticed once its entries, or its boots, were too old

All cases begin with [a copy of blocks that has voted](copy-of-blocks-votes.md), and are what [an earlier fix](fork-goes-unnoticed.md) left.

**How it showed.** The author of that fix found them by reading, and unit tests show them. No run has.
1. Both histories had an election in the same term, and one side had dropped the entries where they join. No store was set aside, and replicas could differ.
2. The same, but the leader ran 0.1.0, and could not be asked.
3. The copy started 32 times or more before any peer admitted it, and was down when the witness returned. Nobody was warned.

**Cause.** A checksum needs the entries, and a leader that sends it. A handshake tells 32 boots.

**Fix.**
1. Each replica keeps how its last 16 terms began: the first index, and a checksum of each of the first eight entries (`statemachine.Openings`). Snapshots carry that. The leader sends its own with its checksum, and one term
   that begins in two ways is a fork. If the leader has had so many terms that none is left to compare, a guarded log is set aside. That takes a suspect, so it cannot happen in a cluster where no old copy has run.
2. A guarded log follows no leader that has not answered, whatever the cluster's version.
3. A store with more than 32 boots sends all that it keeps, up to 4,096, in the notes that follow each handshake.

With every replica made to compare, 1,000 seeds each of `TestSeeds`, `TestDisasters` and `TestCopies` found no false fork.

**Cost.** A new record of up to 800 bytes for each replica, gated on 0.2.0, which is written for the first eight entries of a term. Notes grow by about 20 bytes for each boot.
After an old copy has run, a range that needs the witness is down while its leader runs 0.1.0, and 16 elections in the witness's absence can set its store aside although its log agrees. [Some forks still cannot be found](fork-beyond-comparison.md).

**Test.** `TestAForkWithinOneTermIsKeptOnceItsEntriesAreGone`, `TestLogsAreComparedByWhatIsLeftOfTheirEntries`, `TestAGuardedLogDoesNotFollowALeaderThatCannotCompare`, `TestTwoWitnessesFindAForkAfterManyUnseenBoots` and `TestAWitnessLearnsTheBootsThatAHandshakeLeavesOut`.

A tester of the fix had every replica of real nodes compare, amid kills, pauses and over 32 boots, also beside 0.1.0 and back to it. In 1,300 comparisons no store was set aside, and `verify` always agreed. No test guarded the record's gate, its place in snapshots or its absence from the hash, so three were added.
By reading, a guarded log that waits for a leader of 0.1.0 falls behind, and its store is set aside if a snapshot or a removal then comes, [although it may be sound](sound-store-behind-an-old-leader.md).

**Independent test.** Each of those three tests fails when the gate, the record in snapshots, or its absence from the hash is taken out. Real nodes went [back to 0.1.0 after power cuts](torn-parity-mends-nothing.md), and each started.
