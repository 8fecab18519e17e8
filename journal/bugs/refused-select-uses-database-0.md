# After a refused `SELECT 1`, commands for that database went to database 0

**How it showed.** An independent tester gave ioredis the URL `redis://host/1`. It logged an error, and then read and overwrote the keys of the application on database 0. `redis-cli -n 1`, `redis-cli --pipe` and phpredis did the same.

**Cause.** The node refused `SELECT`, and served what followed. Redis does that too for a database that it lacks, but it has 16 by default, so such URLs are common.

**Fix.** After `SELECT` of a positive number, whatever error that got, the connection's reads and writes get `ERR` until `SELECT 0` succeeds. Commands that concern only the connection are served, so a library connects and shows the error. A `SELECT` within `MULTI` counts for nothing.

**Cost.** A client that tries another database, and then counts on being left in database 0 as by Redis, must send `SELECT 0`.

**Test.** `TestCommandsForAnotherDatabaseAreRefused`. With the tester's four clients, database 0 now keeps its value.

An independent tester reran the four clients. ioredis got errors, and the others left database 0 alone. But [a `scan` of phpredis then shifted its replies](phpredis-shifts-after-select.md). The test fails with the fix undone.
