# Deletes of long keys can wedge a full disk of shelves

Status: fixed.

**How it showed.** `TestDeletingSmallValuesFromAFullDiskFreesIt` with `DROVER_LAYOUT=shelves`. On a full disk, with keys of 1 KB and empty values, 358,175 of 489,570 deletes went through. A disk then had no room at all, and deletes stopped.
It failed in about one run of three. [Counting the lists that are still to be written](../decisions/shelves-in-a-node.md) had made it rarer.

**Cause.** A delete puts its key into a tray twice, so it takes 2 KB there, and the fold of its shelf frees 1 KB. Only clearing a tray gives the rest back. Four things kept that from happening:

1. On a full disk a shelf that was due always came first, and under scattered deletes some shelf always is.
2. No tray was cleared with under two shelves' worth of room, since that may make bases grow. A tray of deletes does not.
3. Nothing slowed deletes by the room that was left, until the node's own limit at half of the reserve. By then a fold had room for one shelf, and soon for none.
4. A cold shelf was carried into another tray while it had under a ninth of its base there, but a full disk wants trays under 1/32. So the same lists were carried for ever. The new test found this one, by never ending.

**Fix.** A tray comes before a due shelf if it frees more for the work. One whose shelves cannot grow is cleared whatever the room. Writers are slowed under three shelves' worth of room, while folds have something to free.
On a full disk a shelf is carried only with under 1/128 of its base.

**Cost.** None with room. Near the end of the reserve, deletes go at the speed of the folds, and never under 256 KB a second.

**Test.** `TestDeletesOfLongKeysFreeAFullDisk` ran out of room after 300 of 8,000 deletes without the fix. The test on real nodes is no longer excused.
