# A bad block still costs its neighbour in an old table, or at a long bound (open)

**How it showed.** It is what [the fix for a neighbour's bad block](bug-neighbours-block-costs-a-replica.md) left. A replica whose keys can all be read counts as damaged, if the block beside it is bad,
and either 0.1.0 wrote that table or the range's bound shares its first 123 bytes with a key of the block. A larger cluster copies the replica again. An only copy is down until `drover recover` has run, which counts the keys at its edge as lost.

**Cause.** Only the bounds in a table's index show that a bad block held no key of a range. A table of 0.1.0 has none until it is compacted, and newer ones keep 123 bytes of each.

**Fix.** None has been tried. Once a block of an old table is bad, its bounds cannot be learned, so such tables would have to be rewritten beforehand. Whole keys as bounds could make an index as large as its data.

**Test.** `TestABadBlockSparesItsNeighbourInAnOldTable` and `TestABadBlockSparesANeighbourWithALongBound` are expected to fail. The first writes its table without the property, as 0.1.0 does. Both pass with the property and shorter keys.
