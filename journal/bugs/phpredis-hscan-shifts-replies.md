# After `hScan`, `sScan` or `zScan`, phpredis returned the values of other keys

**How it showed.** An independent tester made one such call with phpredis 5.3.7, on a healthy cluster. It returned `false`, and 99 of the next 100 `GET`s returned the value of the key before.

**Cause.** Drover always refuses these commands, and the library [misreads their errors as it does those of `SCAN`](phpredis-scan-shifts-replies.md). The node ended the connection only after `SCAN`.

**Fix.** It does so after all four, by the same rule.

**Cost.** As for `SCAN`: a client that cannot be told from phpredis gets its error, and then loses its connection.

**What stays with the library.** A `multi()` within a `pipeline()` returns an empty list in place of its errors. Nothing of it applies, and no reply shifts.

**Test.** `TestPhpredisGetsNoShiftedReplyAfterAScanOfAnotherType`. In the tester's case no `GET` is wrong any more.

An independent tester reran that case, and had six threads share a pool of redis-py through 12,000 failed scans and transactions. No `INCR` behind them failed or counted twice. Its test fails with the fix undone.
