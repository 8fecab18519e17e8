# Large reads hold up the other clients of a Redis port

Status: open.

**How it shows.** Three nodes have a round trip of 6 ms. Sixteen connections begin to pipeline `GET`s of 1 MiB values through one of them. Another connection's `INCR`s on that port then wait for 5 s, and 13 to 64 fail, most as `UNKNOWN`.
Other ports and Go clients are served. One such reader, or a round trip of 2 ms, fails nothing. Release 0.4.0 does the same. No answer was wrong.

**The likely cause,** which was read and not traced. Small calls to a peer share one stream, whose window of 256 KiB carries 42 MB/s at 6 ms. Large ones take a connection of their own, but the router tells them apart by their range's earlier answers,
and does not wait for that connection's dial. So a first burst, of up to 128 reads from each connection, all enters the stream.

**Options, none built.**

| Option | Against it |
|---|---|
| Go by the connection's own guess, which begins at 256 KiB | Every new connection's first reads would take the dearer way, and the first burst still meets no dialed connection |
| The leader declines to put a long value into a stream, and says how long it is | It is exact, but needs a new answer, and a way back if the other connection cannot be made |

**Test.** `TestLargeReadsHoldUpNoOtherClientOfTheirPort`, with `-heavy-bugs`, showed it in two runs of three. With one client that increments, and 48 keys, it had not. The scenario `hogs-far` of `tools/check` fails too.
