# `DBSIZE` of a small database was only an estimate if it was slow to count

**How it showed.** The author of [the fix for a partial count](dbsize-counts-in-part.md) found it by reading. Under 10,000 keys are promised a count. If 1.25 s were not enough to read them all, the answer was the estimate, or the part that had been read.
With one key in each of 5,000 ranges, on three nodes that shared four cores, eight connections each sent 32 `DBSIZE` at once. 16 of the answers were between 4,026 and 4,844.

**Cause.** The count was a scan that visited one range after another, and gave up once half of its time had passed.

**Fix.** A count that runs out of time gets `TRYAGAIN`, as `KEYS` does. So that many ranges do not cause that, it reads stretches of 16 ranges side by side.
Each count reads one stretch by right. For the others, all counts of a node share 16 turns, and take none while memory is short. So no client can add more than 16 pages to what is in flight.
They are ordinary scans, and 0.1.0 answers them.

In the same case, beside two nodes of 0.1.0, all 256 answers were right. Another client's writes took at most 20 ms meanwhile, and 10 ms before the fix. One count alone takes about 0.1 s, down from 0.35 s. Links with a delay were not measured.

**Cost.** A slow count takes up to a second longer, and [one that is too slow is refused](dbsize-refuses-a-slow-count.md).

**Test.** `TestDBSizeCountsASmallDatabaseInVeryManyRanges` and `TestDBSizeGivesNoEstimateForACountThatIsTooSlow`. `TestCountsShareTheirTurns` checks the bound.

An independent tester tried 3,000 keys in 500 ranges and more, with splits, kills, pauses and a restart with a stale map, also beside two nodes of 0.1.0, and found no wrong count. Counts of large values kept nodes of 128 MiB within their memory.
But [many counts at once are refused](dbsize-refuses-a-slow-count.md) on far less data than one alone.
