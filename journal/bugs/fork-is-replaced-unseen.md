# Without a suspect, a snapshot or a removal took a forked log unseen

It begins with [a copy of blocks that has voted](copy-of-blocks-votes.md), and is part of [what earlier fixes left](fork-beyond-comparison.md).

**How it showed.** By reading, and then in unit tests. No peer could tell of the copy's boot. The witness had been away so long that it got a snapshot, or its removal, before any append. Its log was the only one with the lost writes, and went in silence.

**Cause.** A log that is not guarded was compared only with appends.

**Fix.** Every replica holds its log against how the others' terms began (`checkOneHistory` in `replica/fork.go`). It sets its store aside only on proof: a term begins in two ways, or the others have another term where it has a committed entry.
If they remember too little to tell, it is replaced as before, so no [sound store](sound-store-behind-an-old-leader.md) is put at risk.

- A snapshot carries that record. Until an upgrade is finished it does not, and the receiver [asks the members first](snapshot-asks-only-its-sender.md).
- A replica that is told of its removal stops at once, asks the members, and keeps its files until [one that can tell](removal-takes-an-empty-answer.md) answers, or for 1.5 s. It asks again meanwhile.
- A leftover that applies its tail now keeps the record up too, since a gap in it could pass for proof.

**Cost.** Three questions and answers of up to 800 bytes for each removal. A removed replica's files stay a round trip longer, or 1.5 s if the members are down or run 0.1.0, and a later replica's snapshot waits as long.
The receiver reads the first eight entries of each term that it has not applied. No format has changed: a `Sum` of term zero has a second form, and 0.1.0 is sent neither.

**Test.** `TestASnapshotShowsAForkWithoutASuspect`, `TestARemovalShowsAForkWithoutASuspect`, `TestARemovalDoesNotWaitLongForAnAnswer`, `TestALaggingMemberDoesNotCostAGuardedLogItsStore` and `TestOpeningsDenyOnlyAnEntryThatTheirLogCannotHave`.

On real nodes, an old copy that had `trust-copy` helped to elect a leader, and the witness was replaced while it was down. Without the fix it returned and deleted its log in silence.
A first form of the fix, which asked once and waited a second, found the fork in one run of two. The present one found it in each of six.

An independent tester ran 600 moves amid 125 kills and pauses, with the upgrade finished, unfinished, and with nodes going back to 0.1.0. No sound store was set aside, and no write was lost. The first two tests fail without the fix.
During an upgrade a removed witness [could still miss a fork](removal-takes-an-empty-answer.md). In the runs meant for a snapshot an append showed the fork first, so that case was not seen on real nodes.
