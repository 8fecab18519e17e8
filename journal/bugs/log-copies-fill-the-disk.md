# A log that relocates to make room fills the disk

**How it showed.** To a tester of [the fix that caused it](history-keeps-a-full-disks-log.md), on real processes. One node of three was down, and 14 ranges were written twice in the order of their keys, 28 MiB each.
Then another file left 100 MiB of a second node's disk. Its log took all of that within a second, the node stopped, and the ranges had no majority. No release had this bug.

**Cause.** The bound on relocating was for each segment. The ranges began in different ones, so the log copied 28 MiB to free 16, again and again. The bound's share of the free space was also that of the moment when the disk became scarce.

**Fix.** The bound is on all that the log has so relocated, less what it has freed since. It follows each look at the disk. The same case now leaves 82 MiB at the least, and the node serves.

**Cost.** A log whose copies have freed less than they took stops relocating sooner. It can still have lost up to an eighth of the reserve for nothing, until the replica that lags is back.

**Test.** `TestAScarceLogGrowsByNoMoreThanItsCopyRoom`.

A tester of the fix repeated that case with five kills of the node, which make it forget what it has copied. 98 MiB stayed free. Its test fails with the fix undone.
