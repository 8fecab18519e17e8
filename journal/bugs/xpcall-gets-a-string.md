# The handler of `xpcall` got a string where Redis gives it a table

**Who found it.** An independent test of scripts.

**How it showed.** `xpcall(function() redis.call('NOSUCH') end, type)` gave `string`, and Redis 7.0.15 `table`. So a handler found nothing in `e.err`.

**Cause.** Redis has only `pcall` turn such a table into its text. Ours did so in the code that both share.

**Fix.** Only `pcall` does.

**Cost.** A handler that was written for Drover, and joins its argument to a string, must use `e.err`.

**Test.** A line of `luaSamples`, which `TestTransactionsOnARealCluster` also gives to Redis.
