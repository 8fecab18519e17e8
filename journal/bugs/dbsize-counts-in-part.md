# `DBSIZE` of a small database gave a partial count when a node died

**How it showed.** An independent tester asked in a loop, with one key in each of 200 ranges, and killed one of three nodes. In 4 of 12 kills some answers were 25, 59, 108 and the like.

**Cause.** The count gave up once half of its time had passed, and answered with the estimate or what it had read. That is meant for a database that is too much to read, but an election used up the time as well.

**Fix.** A count that has waited over 250 ms for one page goes on for as long as `KEYS` does, and then gets `TRYAGAIN`.

**Cost.** Such a `DBSIZE` can take a second longer, or be refused.

**Since then,** [every count goes on that long](dbsize-estimates-a-slow-count.md), whatever made it slow.

**Test.** `TestDBSizeGivesNoPartialCountAfterAnElection`. In the tester's case, all answers through seven kills were right.

An independent tester tried 14 kills, pauses of one and two nodes, and 1,000 ranges with a node paused. Every answer was right. Its test fails with the fix undone.
