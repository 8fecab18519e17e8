# A queue that a split has parted stays 26 times slower

Status: open.

**Who found it.** An independent test at the limits.

**How it shows.** One backlog of 280 MB splits a list between its head and its pages. Trimmed to 1,000 jobs, it then does 363 a second, where it did 9,543 (2 runs of 2).

**Cause.** Each command is then a transaction over two ranges, and those commit one at a time. A range that is written does not merge.

**To do.** Do not part keys that programs use together, merge them again once they fit, and commit a batch at a time where they must lie apart.

**Test.** `TestAQueueInTwoRangesHasAQuarterOfTheRate` is expected to fail, with `-heavy-bugs`.
