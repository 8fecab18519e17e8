# `DBSIZE` of a small database is only an estimate if it is slow to count (open)

**How it showed.** The author of [the fix for a partial count](bug-dbsize-counts-in-part.md) found it by reading. Under 10,000 keys are promised a count. If every range answers at once, and yet 1.25 s are not enough to read them all,
as with thousands of ranges or very large values, the answer is the estimate. That keeps the bound for estimates, but nothing marks it as one.

**Cause.** The count is a scan, which visits one range after another, and reads the values too.

**Fix.** None has been tried. `TRYAGAIN` would refuse `DBSIZE` for good on such a cluster. Each leader would have to count its own small ranges, which takes a new call between nodes.

**Test.** `TestDBSizeCountsASmallDatabaseInVeryManyRanges`, which is expected to fail.
