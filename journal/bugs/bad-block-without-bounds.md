# A bad block still stops its neighbour in an old table, or at a long bound

Closed as a limit. An independent review upheld the proof for old tables. For long bounds there is none, and two designs were too dear, so that is [an open bug](bad-block-costs-a-neighbour-at-a-long-bound.md). Both cases lie within the promise that damage costs at worst the replicas that share its file.

**Mended once the scrub has passed, and for nearly all long bounds. Otherwise the neighbour is still given up, but [a recovery gets its keys back](recover-loses-the-block-before.md).**

**How it showed.** It is what [the fix for a neighbour's bad block](neighbours-block-costs-a-replica.md) left. A replica whose keys can all be read counted as damaged, if the block beside it was bad,
and either 0.1.0 wrote that table or the range's bound shared its first 123 bytes with a key of the block. A larger cluster copies the replica again. An only copy is down until `drover recover` has run, which counted the keys at its edge as lost.

**Cause.** Only the bounds in a table's index show that a bad block held no key of a range. A table of 0.1.0 had none until it was compacted, which may be never, and newer ones kept 123 bytes of each.

**Fix for old tables.** When the scrub has found a table without bounds sound, it has it written again (`engine/renew.go`), if the tables that this rewrites would leave the disk its margin.
Pebble has no call for that. So the scrub ingests the deletion of a key that lies within the table and is too long to exist, and compacts there.

**Fix for long bounds.** A block whose bounds are cut short has a second property (`engine/longbounds.go`). One digest shows that its first key is just where a range ends, as it is after a split by size or load.
Another stands for the prefix that its keys share with the key before them, so that 128 bytes can be kept from where they differ: 64 before that place, and 64 after.

**Cost.** After an upgrade the scrub's first pass writes each old table once, and compacts whatever lies above its first key. It rests for three times as long as that took, so this pass is slower.
Like any compaction, that one can meet damage in a table that the scrub has yet to read. For keys of 123 bytes or more, an entry of the index grows by about 50 bytes, and by up to 310 if they share a long prefix.
With random keys of 250 bytes, tables grew by 3%. The property needs no gate, since older versions ignore it.

**An attempt that did more harm.** Whole keys as bounds passed the test. But on one real node of 128 MiB, random keys of 1,000 and 4,000 bytes then took twice the disk. With the longer ones the process peaked at 153 MiB, where it had at 118,
and in one run on a shared machine writes and reads had half their rate. Half of each table would also be index, in which a bad byte costs far more keys than in a block of data.

**What is left.**
- A block of an old table that goes bad before the scrub has come to it, or while the scrub is off or lacks room. No fix is possible then. The index has `r08` between `r07/099` and `r08/000`,
  and would have the same if the bad block had begun with `r08!`, a key of the range that ends at `r08/000`.
- A bound that shares its first 123 bytes with the bad block's first or last key, but is not that first key, and differs from it over 64 bytes away from where the keys around it differ.
  A later split can put a bound anywhere, so only whole keys would always tell: whatever answers for every bound gives away the key, by bisection. To end blocks at the ranges' bounds would not help, for the same reason.
  A parity of each table's first and last keys would, at the price of two whole keys in memory for each open table and each bad block that it can stand. It was not built.

In both cases `recover` reports the gap between the two blocks as unreadable. A key that another table has in that gap is lost, since the bad block may have overwritten it.

**Test.** `TestABadBlockSparesItsNeighbourOnceAnOldTableHasBeenScrubbed`, `TestTheScrubRenewsOldTablesAndChangesNoKey` and `TestABadBlockSparesANeighbourWithALongBound`. `TestBlockBoundsHideNoKey` checks that neither filter skips too much.
`TestABadBlockInAnOldTableCostsItsNeighbourOnlyAGap` and `TestABadBlockCostsANeighbourWithABoundCloseToItsKeyOnlyAGap` demand that just the gap after the neighbour's last key be named.

A real node was given a million keys by 0.1.0, in 28 tables. This version wrote them all again while it took other writes and was killed eight times. Both versions then read the same keys and values as before.

**Independent test.** On a lone node that 0.1.0 had written, a bad block spared the range before it, with a prefix of 200 bytes and with a suffix of 1,000. Before the fix it did not.
No key was lost or changed by some 200 power cuts and by failed writes, with nodes that started now with the fix and now without it, or by failed calls on the ingested file.
Nor was one when four nodes with keys of up to 4,096 bytes went from 0.1.0 to this version, back and forth again, amid kills, moves, splits and backups.

But the check for room [at first](renewal-passes-the-margin.md) counted only the one table, and the compaction also takes those above it and all that they overlap. With 563 MiB free and a margin of 512, a store of 814 MiB went down to 375 for some seconds, and once to 331.
Without the fix it stayed at 563. No write was refused, since the reserve is 256 MiB; a larger compaction could reach it. Tables also become more: 92 were 135 before the pass had ended.
