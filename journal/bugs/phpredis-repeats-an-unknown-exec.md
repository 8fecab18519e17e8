# The usual `WATCH` loop of phpredis applied an unknown `EXEC` twice

**Who found it.** An independent test of libraries. 0.3.0 has it too.

**How it showed.** Syncs took 1.5 s, three times, under four loops for each version. `exec()` gave `false` or an empty array, as after a conflict, and the loop started again.

| Transactions applied twice, of 12 in doubt | Before | After |
|---|---|---|
| 5.3.7, 6.2.0 and 6.4.0 within `pipeline()` | 12 each | 0 |
| 6.2.0 and 6.4.0 outside it | 12 each | 0 |
| redis-py 4.3.4 and 7 | 0 | 0 |

**Cause.** The library does not look for an error in the reply to `EXEC`.

**Fix.** Five attempts had changed the replies to the transaction. This one leaves them alone. A loop that starts again begins with `WATCH`, and the library does throw an error of that.
So after an `EXEC` that had a `WATCH`, may be phpredis's, and ended as `UNKNOWN`, the connection's next `WATCH` gets `UNKNOWN` too, once.
That is a short, ordinary error on a connection that stays open, so no library resends or reconnects. Like any refused `WATCH`, it makes the next `EXEC` null, unless `UNWATCH` comes first.

We weighed sparing a client that has read the key meanwhile, or watches another. But a loop may read before it watches, or choose its key anew.

**Cost.** Other clients that write `EXEC` in capitals and do not greet, such as redis-py 4, hear of the doubt twice. The second time may be much later, and in a pool another caller's. Nothing of that caller's applies.
An independent test showed that it can reach a third. Neither library sends `UNWATCH` after the error, so the connection's next transaction is null even if it has no `WATCH`: redis-py raises `WatchError`, and phpredis returns `false`.
We kept that. A caller that ignores the error of its `WATCH` sends the same bytes, and would otherwise overwrite what it meant to watch. A null `EXEC` says truly that nothing applied.

**What is left.** `exec()` itself still hides the error, [within `pipeline()`](phpredis-hides-an-exec-amid-a-pipeline.md) and [outside it](phpredis-misreads-a-lone-unknown-exec.md).
So a program can still apply twice if it repeats a transaction without `WATCH`, or on another connection, or ignores what `watch()` throws.

## No reply to `EXEC` can mend that
phpredis, redis-py 4 and redigo can send the very same bytes, so they must get the same reply. It must be a failure, other than a conflict, to all three. It must also leave each on its connection and in step, since only there does a read tell the outcome.
A reply is an array, or is something else, or does not come. A stand-in server gave each kind to phpredis 5.3.7, 6.2.0 and 6.4.0, redis-py 4.3.4 and redigo 1.9.3. What rules it out is in bold.

| Reply | phpredis, alone | Within `pipeline()` | redis-py 4 | redigo |
|---|---|---|---|---|
| An error, as now | 5 waits. **6: `false`** | **Empty array** | Raises it | Returns it |
| A status | Likewise | **Empty array** | Reconnects | **Success** |
| A line without a type | Likewise | **Empty array** | **Reconnects** | Closes |
| An error that begins with a digit, padded to 253 bytes | Likewise | Throws. **6.4 reconnects** | Raises it, with another first word | Likewise |
| An error padded to 4,094 bytes | **6.2: `false`, and out of step. 6.4 reconnects** | **Out of step,** or reconnects | Raises it | Returns it |
| A null array | **`false`** | **Empty array** | **A conflict** | A conflict |
| An array of errors | Throws | Throws | Raises the first | **Success** |
| An array whose item has no type | Throws. **6.4 reconnects** | **Out of step** | **Reconnects** | Closes |
| The end of the connection | Throws, **reconnects** | Throws | **A conflict** | An error |
| Silence | Throws, **reconnects** | Likewise | **A conflict** | An error |

By its source, phpredis 6 returns `false` for any line that does not begin with `*`, unless it drops the connection. So the reply must be an array. redigo takes a well-formed array for a success, and drops the connection at any other.
More libraries could only rule out more, so go-redis, node-redis, ioredis, Jedis, Lettuce, redis-rb and StackExchange.Redis were not run against these.

**Redis itself** fares the same. We had 7.0.15 run out of memory between the last `QUEUED` and `EXEC`. At its `EXECABORT`, all eight clients did as in the first row. There it does less harm, since nothing has applied.

**Tests.** `TestTheLoopOfPhpredisThrowsBeforeItRepeatsAnUnknownExec`, and the others in `repeated_exec_test.go`.
