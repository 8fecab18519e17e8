# After a `scan` in another database, phpredis returned the values of other keys

**How it showed.** An independent tester called `select(1)`, `scan` and `select(0)` with phpredis 5.3.7, on a healthy cluster. The last threw, and then 100 of 100 `GET`s returned the value of the key before. `multi()`, `scan` and a raw `DISCARD` did the same.

**Cause.** Since [commands for another database are refused](refused-select-uses-database-0.md), that `scan` fails, and the library [misreads its error](phpredis-scan-shifts-replies.md).
The node spared the connection, because a new one would carry out what it refused. It had forgotten the `scan` when the refusals ended.

**Fix.** It remembers. The `SELECT 0`, `EXEC` or `DISCARD` that ends the refusals gets `TRYAGAIN`, on which phpredis throws, and that is the connection's last reply. Nothing behind it applies.

**Cost.** A client that cannot be told from phpredis loses its connection there.

**What stays with the library.** After several such scans it is several replies behind. Until it has used those up its commands get old errors, for which a `get` returns `false`.

**Test.** `TestPhpredisGetsNoShiftedReplyOnceItsCommandsAreServedAgain`. In the tester's cases no `GET` returns another key's value any more. That tester wrote the fix.

**Independent test.** The test fails with the fix undone. An independent tester ran 13,251 random sequences of `select`, `multi`, scans, pipelines and other calls with phpredis.
The only wrong answers were [replies to `ping` and `echo` that came late](phpredis-takes-a-pong-for-a-value.md), which is mended.
