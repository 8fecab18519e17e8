# Deleting large values that lie among small keys frees nothing

Status: open.

**Who found it.** An independent test of disks.

**How it shows.** Each order has 400 small keys and one value of 500 KB, and three nodes fill. All large values are deleted, 913 of 942 MiB. After 340 s the files still had 935 MiB, and every write was refused. Pebble showed it in 4 runs of 4, and shelves in 3 of 3.

[Shelves are mended](shelves-keep-replaced-values.md), and Pebble is not.

**Cause.** A delete is taken to free a value of the mean size. So deletes of under one key in 64 stay above their values, and a full disk takes no write that would push them down.

**To do.** On a full disk, trust no estimate. With room, measure a sample of the deleted keys. A few deletes must not rewrite the whole store again and again.

**Test.** `TestDeletingLargeValuesAmongSmallKeysFreesAFullDisk` is expected to fail, with `-heavy-bugs`.
