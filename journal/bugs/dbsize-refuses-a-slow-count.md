# `DBSIZE` is refused if under 10,000 keys hold too much to read

**How it showed.** To the author of [the fix that caused it](dbsize-estimates-a-slow-count.md). On three nodes that shared four cores, 300 values of 1 MiB were counted in a second. With 1,200, every `DBSIZE` got `TRYAGAIN`.
An independent tester found that counts at the same time add up. With 150 values of 1 MB, eight connections were all answered, but 32 got `TRYAGAIN` for 94 of 96 counts. Before that fix all were answered.
On nodes of 128 MiB, a connection that asked again at once then waited up to 4.6 s for an answer.

**Cause.** A count was made of scans, which bring the values too, and it has 2.25 s. It used to give an estimate as if that were the count, which is worse.

**Fix, in part.** A count's scans have the new flag `KeysOnly`, once the cluster is at 0.2.0. The leader then sends no values. In a range that has never had a time to live it reads none either.
In any other, a value may begin with its deadline. So the leader reads them, and ends a page after about 4 MiB.

| Values of 1 MB, on three nodes that share four cores | One count | 32 connections that send four at a time |
|---|---|---|
| 150, before | Up to 0.4 s | 183 of 188 refused |
| 150 | Under 0.1 s | All 1,664 right |
| 150, with times to live | Up to 0.1 s | All 384 right |
| 1,200 | Under 0.1 s | All 8,588 right |
| 1,200, with times to live | Up to 1 s | All 256 right |

**What is left.** Until `drover upgrade finish` a count is as it was, since 0.1.0 has no such scan. And from the last row, about 2.5 GB in ranges with times to live would still be refused on such nodes; that was not run.
To count those without reading them, deadlines would have to be stored apart from their values, which was not tried.

**Cost.** A new flag in a request, which only nodes send.

**Test.** `TestAScanOfKeysOnlyReadsValuesOnlyForTheirDeadlines` and `TestDBSizeAsksForNoValuesOnceAllNodesKnowHow`. `TestDBSizeCountsAFewVeryLargeValues` is of a cluster at 0.1.0, and is still expected to fail.

An independent tester counted 1,500 keys without pause, beside nodes of 0.1.0, while one went back to it, through `upgrade finish`, and then through splits, a join, kills and the first times to live. All 3,192 answers were right.

**Closed in 0.3.0.** Every count asks for keys only, since 0.1.0 no longer runs beside it, and `TestDBSizeCountsAFewVeryLargeValues` passes. The refusal for gigabytes in ranges with times to live is true, and is a limit in the manual.
