# A removed witness took an answer that showed nothing, and deleted its forked log

It begins with [a copy of blocks that has voted](copy-of-blocks-votes.md), and was left by [the comparison before a removal](fork-is-replaced-unseen.md).

**How it showed.** An independent tester had the witness replaced while it was down, before an upgrade was finished. It returned and deleted its log in silence in five runs of nine, although two members could prove the fork. With its replacement down, it found the fork in each of four.

**Cause.** The first answer ended the wait, and later ones were dropped. The replacement had come by a snapshot, which until then does not say how its terms began.

**Fix.** An answer ends the wait only if it goes back to the replica's last committed entry, or has as many terms as are ever kept.

**Cost.** If no member remembers so much, as after restarts during an upgrade, a removed replica's files stay for the whole 1.5 s.

**Test.** `TestARemovalWaitsForAMemberThatRemembers`. The tester's script now finds the fork in each of ten runs.

Another independent tester read the change and found no fault in it. The test fails without the fix. A snapshot [had the same gap](snapshot-asks-only-its-sender.md).
