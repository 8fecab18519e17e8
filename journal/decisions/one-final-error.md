# The Redis port gives all libraries one final error

## The problem
go-redis resends a command after `TRYAGAIN` and a space, and a whole pipeline if that is its first reply. So the port recognized go-redis, looked ahead for writes behind a refusal,
and guessed whether it streamed. A second mechanism guessed what a client had read, from three timers (10 ms, 1 s, 30 s) and four counters of the socket. Seven known issues came from the two, and each fix had made another.

## The error
An independent check had a stand-in server keep one range out for 8 s. Libraries with default options sent the pipeline `INCR down`, `INCR ok`. This is how often `ok` applied:

| The server | go-redis 9.24.1 | ioredis 6.2 | rueidis, node-redis, redis-py 4.3 |
|---|---|---|---|
| Says `-TRYAGAIN why` | 4 times, no error | Once | Once |
| Gives an error, and closes | 4 times, no error | Twice | Once, but reported as failed |
| Holds the command | Twice, no error | Once | Once |
| Says `-UNAVAILABLE why`, or **`-TRYAGAIN: why`** | Once | Once | Once |

The colon keeps programs working that test the prefix, which a new word would not. It relies on the space in go-redis's test, which a unit test and `tools/clients` watch.

**Cost.** go-redis's four tries are gone. Sixteen callers with default options each sent an `INCR` every 20 ms for 14 s, to three nodes on four cores. One run each:

| Fault | `TRYAGAIN` seen before | After |
|---|---|---|
| The leader is paused for 6 s | 0 of 9,000 | 0 of 8,853 |
| Both followers are paused for 6 s | 441 of 5,159, and 16 `UNKNOWN` | 2,672 of 8,288, and 16 `UNKNOWN` |
| The callers' own node is paused for 2 s | 0 of 6,918 | 15 of 8,403, from [the rule for pauses](../bugs/paused-node-runs-an-old-write.md) |

Most of the second row is that a refusal returns sooner, so the callers send more.

## The guard
`guard` is one type without I/O or a clock. It replaces `doubts`, and the count of stopped parts in `keys`. Its one question to the socket is what has arrived, and how much of that is unread.

| A failed write bars its key | Result |
|---|---|
| Until 10 ms of silence, or 1 s, or 30 s (0.2.0) | No promise that can be stated. A pipelining client that had read its error was refused until it paused |
| To commands that had arrived when its error left | Built first, as the simplest. Three tests failed: a pipeline of 131 KB, written in one call, is larger than the receive window, and its last write passed |
| The same, and each refusal of the guard's own prolongs it | [Tried earlier](../bugs/write-passes-a-later-refusal.md): a busy key is refused for ever |
| **Until the node replies with no input waiting** | Those tests pass unchanged, 30 times of 30. None of 500,000 pipelined writes of one key passed the first failure, in three runs, as before |

What is given up: a command that is still on the network when the node has caught up passes, where 10 ms of grace used to cover it. And a connection that is never caught up with
keeps its failed keys barred, where 30 s used to end that. Only a client that sends faster than the node reads can do so.

Of a run of replies, the moment is taken before its last piece is written. Earlier would miss what comes while long values wait for the client. Later would refuse a client that answers the error at once.

## `MULTI`
An error for `MULTI` was a form that no library expects: old go-redis shifted its replies, and phpredis went on command by command. `OK`, `QUEUED` and `EXECABORT` is how Redis discards a transaction.
The cost is that phpredis 5.3.7 waits for its read timeout in `exec()`, and then throws. It did the same against Redis 7.0.15.

## A failed `SCAN` of phpredis
It returns `false` for an error, which is also how its loop ends. Nothing tells its `SCAN 0` from that of redis-py 4 or redis-cli.

| Reply | phpredis 5.3.7 | The others |
|---|---|---|
| An error, and the end of the connection (0.2.0) | `false` | An error |
| An untyped line in place of the keys | `false`. This was a wrong guess, and only the real library showed it | A protocol error |
| An error as the page's one key (read, not run) | Throws, unless it begins with `ERR` | Take it for a key |
| An empty page with the same cursor (not run) | Goes on | Loop for ever on a lost cursor, or a range that is down |
| No reply, and the end of the connection (read, not run) | Throws, but may first reconnect and wait for 60 s | Lose the reason |
| **An untyped line as the page's one key** | Throws at once, and stays in step | A protocol error, which in redis-py quotes the reason |

The cost is that a client which looks like phpredis gets a reply outside the protocol. The gain, besides the exception, is that corking, hanging up and remembering a shifted client are all deleted.

## Speed
`redis-benchmark -P 64 -c 8 -d 100 -r 100000`, in turns, with three nodes on the same four cores of a busy machine. Thousands a second:

| | Before | After |
|---|---|---|
| `SET` | 88, 74, 103 | 78, 93, 99 |
| `GET` | 704, 283, 825 | 577, 686, 692 |

The runs differ more than the builds do. So they did for the port alone, in `BenchmarkPipeline`: 2,537, 2,792 and 2,264 ns before, and 2,383, 2,020 and 2,433 after.
