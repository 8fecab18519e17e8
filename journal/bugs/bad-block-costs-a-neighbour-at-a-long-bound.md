# A bad block costs the replica next to it, at some long bounds

Status: open.

**Found by** a review of the known limits. [It had been closed as one](bad-block-without-bounds.md), with no proof.

**How it shows.** A range's bound shares its first 123 bytes with a bad block's first or last key, and differs from it far from where the keys around it do. The sound range beside the block counts as damaged.
If that was its last copy, `drover recover` names the gap between the two blocks, and a key that another table has in it is lost.

**Cause.** A table's index keeps only a part of long keys, and so cannot show that the block held none of that range.

**What was tried.** Whole keys in the index took twice the disk for keys of 1,000 and 4,000 bytes, and halved the rate of a node. A parity of each table's first and last keys has not been built, and would not end it.
It gives back the keys of one bad block, but a bad sector mostly lies in two, and each further one needs two more whole keys. A table's filter can show that a key of another table was not in the block, but errs for one in a hundred, and cannot show that the gap had no others.

**Tests.** `TestABadBlockSparesANeighbourWithABoundCloseToItsKey` is expected to fail. `TestABadBlockCostsANeighbourWithABoundCloseToItsKeyOnlyAGap` holds the loss to the gap.
