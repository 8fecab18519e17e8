# `DBSIZE` is refused if under 10,000 keys hold too much to read (open)

**How it showed.** To the author of [the fix that caused it](bug-dbsize-estimates-a-slow-count.md). On three nodes that shared four cores, 300 values of 1 MiB were counted in a second. With 1,200, every `DBSIZE` got `TRYAGAIN`.
An independent tester found that counts at the same time add up. With 150 values of 1 MB, eight connections were all answered, but 32 got `TRYAGAIN` for 94 of 96 counts. Before that fix all were answered.
On nodes of 128 MiB, a connection that asked again at once then waited up to 4.6 s for an answer.

**Cause.** A count is made of scans, which bring the values too, and it has 2.25 s. It used to give an estimate as if that were the count, which is worse.

**Fix.** Reading ranges side by side helps with many ranges, but not with many bytes. A scan that leaves out the values has not been tried. It needs a new format, and would still read each value for its expiry.

**Test.** `TestDBSizeCountsAFewVeryLargeValues`, which is expected to fail.
