# `KEYS` with a costly pattern keeps other clients out

**How it showed.** 200 read-only connections pipelined `KEYS` with a class of 4,090 characters, over 5,000 ordinary keys. In 20 s the node served no other Redis command.

**Cause.** Each `KEYS` or `SCAN` matched whole pages on a goroutine of its own, with no bound on how many did so, and no look at its deadline.

**Fix.** A page that may take over about a millisecond to match needs a turn, and turns have a quarter of the cores. That goes by the pattern and the keys together, since a short pattern is costly on long keys.
A turn is held only while matching, never while waiting for a range, and ends at the command's deadline.

**Cost.** Such commands get `TRYAGAIN` when there are more than those cores can match in time.

**Test.** `TestCostlyPatternsKeepNoClientOut`, and `TestAScanByALongPrefixDoesNotWaitForAnotherRange`.
