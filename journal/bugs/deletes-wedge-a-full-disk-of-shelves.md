# Deletes of long keys can wedge a full disk of shelves

Status: open.

**How it shows.** Only with `--layout shelves`. On a full disk, with keys of 1 KB and empty values, 358,175 of 489,570 deletes went through. A disk then had no room at all, and deletes stopped. Reads went on, also after a restart.

**Cause.** Not traced. Each such delete writes its key twice, so deletes may outrun the folds, and nothing slows them by the room that is left. Only a checkpoint lets a file go, and that needs room too.
[Counting the lists that are still to be written](../decisions/shelves-in-a-node.md) made it rarer.

**Test.** `TestDeletingSmallValuesFromAFullDiskFreesIt` with `DROVER_LAYOUT=shelves` is expected to fail. It has failed once, been cut short once, and passed twice, the second time with `-wedge.value 0`.
