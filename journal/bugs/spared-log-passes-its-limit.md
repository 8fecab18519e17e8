# A log that spares quiet ranges grows far past its limit

**How it showed.** To a tester of [the fix that caused it](busy-range-costs-quiet-ones-their-log.md), on real processes. One node of three was down, and 5,000 ranges got 110 tiny writes each.
Eight clients then overwrote one key with values of 1 MB. Under a limit of 512 MiB, a node's log reached 2,838 MiB in 30 s, and was still growing. Without that fix it stayed at 633 MiB. No release had this bug.

**Cause.** The oldest segment cannot go until every spared range has been relocated. That takes a read for each entry, so a turn of the loop did one such range, while the writes went on at 90 MiB a second.
The allowance bounded the bytes to copy, and not the time.

**Fix.** Nothing is spared while the log is a quarter past its limit. The same case now peaks at 726 MiB of files, and settles at 633. 10,000 ranges with one write each still need no snapshot.

**Cost.** Quiet ranges with many small entries can need snapshots again, if the writes outrun their relocation.

**Test.** `TestABusyRangeDoesNotOutrunTheRelocationOfQuietOnes`.

A tester read the fix and found nothing wrong, but did not run it on real processes. With the fix undone, its test fails.

**Independent test.** On real processes, with one node of three down, 2,000 ranges of 60 tiny writes, and eight clients that wrote values of 1 MB for 30 s, the log peaked at 1,284 MiB under a limit of 1,024. The node caught up, `verify` passed, and every key read.
