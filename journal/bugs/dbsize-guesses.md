# `DBSIZE` guesses while a range has no leader

**How it showed.** A tester of the clients put 100,000 keys into one range of twelve, and killed a node. For 2 s `DBSIZE` said 10,000 or 150,000, depending on the node.

**Cause.** A range for which no leader answered was taken to be an average one. So was one that had not been measured since it split.

**Fix.** The estimate needs an answer for every range, and asks again for half a second. Ranges that have just split are estimated from their bytes, while they hold at most a sixteenth as many as the others.
Without an estimate, a small database is still counted, and a large one gets `TRYAGAIN`.

**Cost.** `DBSIZE` of a large database is refused while a range is unavailable, and for a moment after an election or a split. On a cluster of very many ranges that are moving it may be refused often; that was not measured.

**Test.** `TestDBSizeKeepsItsBoundWhileRangesLackLeaders`.

A tester of the fix asked ten times a second, with 1,000 ranges, through joins, a kill, a pause and a restart of all nodes. Each answer was right or `TRYAGAIN`, for at most 2.1 s. It also works beside 0.1.0.
