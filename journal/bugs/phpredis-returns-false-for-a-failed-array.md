# phpredis returns `false` for a failed command that answers with an array

Status: open.

**Who found it.** An independent test of default settings.

**How it shows.** After 3 s without a majority, `brPop`, `zPopMin` and `sPop` with a count return `false`, and their element is gone (6 of 6). `hGetAll`, `mGet`, `lRange` and the like return `false` for keys that exist.
Nothing is thrown, and programs take that for "empty". `getLastError()` has the `UNKNOWN` or `TRYAGAIN`.

**Cause.** Where it expects an array, the library takes any other line for a failure, and throws for none. So it does with Redis's `LOADING` and `BUSY`, which are rarer.

**What was weighed,** by the source of 5.3.7 and of the current version. None was built. Nothing on the wire tells phpredis from redis-py 4, `redis-cli`, or another client that sends capitals and no greeting, so each reply goes to all of those.

| The reply | phpredis | The others |
|---|---|---|
| An array with the error as its item | Throws | Return it as an element |
| An array with a line that has no type, [as for `SCAN`](refused-scan-is-no-reply.md) | Throws | A protocol error for every failed read or pop. [With hiredis it has no reason](hiredis-loses-a-scans-reason.md), so `UNKNOWN` and `TRYAGAIN` look alike. A library that resends after one pops twice |
| None, and the connection is closed | Throws | They lose their one final error, and those that resend hide a lost job |
| An error that repeats past 4 KiB, [as for `EXEC`](phpredis-misreads-a-lone-unknown-exec.md) | Returns `false`, and throws at its next command | The connection must be closed after every such error |

**The attempt.** A scripted server answered `mGet` of phpredis 5.3.7 in 1,536 ways: each of the 256 first bytes, before six shapes of the error. It returned `false` for all 1,530 that do not begin with `*`, a value for three, and threw for these:

| Reply | redis-py 4.3.4 | With hiredis | `redis-cli` |
|---|---|---|---|
| `*1`, `-TRYAGAIN` | Returns the error as the key's value | The same | Prints it as the value, and exits with 0 |
| `*1`, `TRYAGAIN` without a type | A protocol error | One without the reason | One without the reason |
| `*1 TRYAGAIN`, `-TRYAGAIN` | `ValueError` | Returns `None` | "Bad multi-bulk length" |

So phpredis throws only if the reply begins as an array, or never comes, and no other client can take such a reply for the error that the manual promises it. Their requests are the same bytes. No reply is right for both.

**The choice that is left.** The second, for reads alone, where a resend is harmless. It would turn the documented `TRYAGAIN` of every client that does not greet into another exception.

**What to do.** Test the result with `=== false`, and then look at `getLastError()`.

**Test.** `TestPhpredisThrowsAtAFailedCommandThatAnswersWithAnArray` is expected to fail.
