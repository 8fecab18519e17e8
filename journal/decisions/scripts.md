# MULTI and Lua, on one kind of transaction

**The problem.** Of 26 ordinary uses of Redis software, two ran whole. Lock libraries took a lock that they could never release, since releasing it is a script. 72 of 18,643 `MGET`s saw half of an `MSET`.
[One conditional transaction](transactions.md) is the only atomic thing that a range knows, and should stay so.

## Where a script runs
| Option | Verdict |
|---|---|
| On every replica, as it applies | Not built. A slow script would stop a loop, and `TIME` and `math.random` would need care |
| On the node that got it, with a conditional commit | Not built. In a trial of that pattern, 48 callers on one key made 480 to 1,050 updates a second, with 36 tries each. Increments made 29,000 to 42,000 |
| **On the first key's leader, off the loop** | The scripts that wait for a key run in order, each on what the last has left, and commit together. Each commits under its client's write ID, with its reply as a step, so a retry gets that reply |

A failed condition of such a commit is not remembered, so the script can run again under the same ID. Plain writes of the keys that it tested wait up to 125 ms for that, or a busy key would starve it.
`RENAME`, `MSETNX`, `INCRBYFLOAT`, and an `EXEC` that has any of them, take the same way. Any other `EXEC` is a plain transaction.

## Bounding an unchanged gopher-lua
As it comes, `t[20000000] = 1` took 1.5 GiB, a `string.find` ran for 12 s, and `0.1 + 0.2` did not print as `0.3`.

| Option | Verdict |
|---|---|
| A patched copy | Libraries stay unforked |
| A child process with a cap | Not built. Each `redis.call` would cross a pipe, and numbers would still be wrong |
| **Rewriting the syntax tree before it is compiled** | Concatenation, assignment to a table, constructors and closures become calls that pay. The library asks its context before each instruction, which counts steps. Patterns, `format` and JSON are our own |

The limit is on all that a run allocates, since nothing can see what it frees. Twenty ways to fill memory each end with under twice the limit on the heap.

## Order in a pipeline
A command on several keys fits no one key's queue. Holding later commands in their queues, as scans do, would need a way to cancel a held command when the transaction before it fails.
Instead the reader waits while a command shares a key with an unfinished transaction, and the guard that bars the keys of failed writes does the rest. Replies leave in order anyway.
The price: one connection's scripts on one key take a commit each, so a hot key needs several connections.

## What the tests found
`WATCH` of only missing keys answered null in place of `OK`. The comparison with Redis also failed while its scripts used undeclared keys, because a pipelined `TTL` passed them. That is the stated limit, and its scripts declare their keys.

The 17 ordinary uses that need only Lua, `MULTI` and `FLUSHDB` ran unchanged at the first try. `chaos` sends its bank and lists through every Redis port too: in 30 s of killed coordinators, 5,417 such transactions committed and 7 ended as unknown, with no anomaly.

The matching of django-redis's script is kept only for a cluster whose upgrade is unfinished. Refused there, that library would fall back on `GET` and `SET`, and lose increments that 0.2.0 kept.

Later, programs came to [read their own range unconfirmed](collections.md#faster-scripts).
