# A flood on many connections holds up another client's new sessions

**How it showed.** An independent tester attacked [the pacing of new sessions](new-sessions-pass-the-memory.md) with 200 connections, at a node of 128 MiB. Beside them, one new Go client after another put and got with 64 callers.
Its calls took up to 4.9 s, and three of four clients had some refused, reads too. Before pacing they took up to 0.13 s, and none was refused. No answer was wrong, and no release had it.

**Cause.** Each caller opens a session. Each of those waited one turn behind every connection of the flood, and the client's connection was not read meanwhile.

**Fix, in part.** A connection that keeps waiting, for over an eighth of the time and about 0.3 s in all, takes its turns in a queue of its own (`wire.FloodQueue`). Other clients no longer wait behind it.
With one call open on each connection of the flood, the slowest call then took 0.12 s, against 0.97 s without it and 0.23 s before pacing, in one run of each. With ten, none of 14 clients waited over 132 ms for all its turns.
But the machine was saturated by then, and calls were refused after a second with and without this fix, and before pacing too: [CPU is not shared out](clients-are-not-kept-apart.md).

**Cost.** With three queues in place of two, sessions can come half as fast again before the gap doubles. The node took up to 103 MiB. No format changes.

**What was left.** A flood is not known for one as it begins, or if it keeps opening new connections. A client that waits behind it then can be taken for a part of it, for up to 13 s after its last wait: one had a call take 3.8 s.

**Second fix.** [The ledger](../decisions/ledger.md) has a queue for each credential, and the queues in use share one rate. A flood of new connections that has the client's own credential
cannot be told from that client, and docs/guarantees.md assumes that there is none.

**Test.** `TestABurstOfNewSessionsDoesNotWaitForAFloodOfNewConnections`, whose flood has another credential, and `TestABurstOfNewSessionsDoesNotWaitForAFlood`.

**Independent test.** Another tester repeated both floods on a real node. None of 16 clients had a call refused, and the slowest call took 0.73 s, against 0.67 s before pacing. The node took 89 MiB, and a small follower of a large leader 84 MiB under stamps 120 s ahead.
With half of 200 connections reconnecting, the node took 116 MiB, and most clients had calls refused, as before pacing. The new tests fail without the fix.
