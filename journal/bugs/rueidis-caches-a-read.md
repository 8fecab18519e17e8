# rueidis and valkey-go served stale reads from their caches

**How it showed.** An independent tester read a key with `DoCache` and `ToStaticTTL`, on a healthy cluster and with default options. After a confirmed `SET`, the same call gave the old value, for 20 keys of 20.

**Cause.** The node refused `CLIENT CACHING YES`, but these libraries never look at that reply. Their other cached reads failed only because they use `MULTI`.

**Fix.** A read right behind `CLIENT CACHING` is refused too, and the libraries cache no error. That holds even if the first command was refused for another reason, such as a lack of memory.

**Cost.** A client that has seen the refusal, and falls back on a plain read on the same connection, has that one read refused. Writes and other commands are served.

**Test.** `TestAReadThatIsToBeCachedIsRefused`, `TestCachingIsNoticedWhenTheNodeHasNoMemoryLeft`, and `TestRueidis` in `tools/clients`. The tester's three kinds of call now get errors for all 20 keys.

An independent tester reran the three kinds of call, and found no stale read, and no error with `DisableCache`. The unit tests fail with the fix undone.
