# A flood of new sessions took a small node past its memory

It is what was left of [abandoned sessions](abandoned-sessions-exhaust-memory.md).

**How it showed.** An independent tester's client spoke the native protocol, and used each session for one plain put, at over 100,000 a second. A node with `--memory 128MiB` may take 160. On four cores of a busy machine:

| Program | Sessions, MiB | Node, MiB |
|---|---|---|
| Before [stamps](../decisions/stamps.md) | 69 and 71 | 156 and 201 |
| With them, and a client that has none | 63 and 71 | 175 and 176 |
| With them, and a client whose stamps are 5 s ahead | 96 and 122 | 193 and 202 |

A flood of `GETSET`s in new sessions took it to 178. On two cores, which the client shared, the node stayed under 140. Under the last of those loads a node of 256 MiB took 225, and one of 512 MiB took 330, but their caches were empty. No answer was seen to be wrong.

**Cause.** The map of sessions, which was 78% of the heap. A plain write is never turned away for its session, and that takes 80 bytes for 6 to 7.5 s. So only the node's speed bounds them, and not its memory.
Stamps have made it worse: even over the limit a leader takes one that is 6 s ahead, which nearly doubles that time.
And that limit is the leader's own, so one with much memory takes stamps 125 s ahead for a follower with little. Under a leader of 8 GiB, another tester's stamps of 120 s took a follower of 128 MiB to 463 MiB in 70 s, and it was still growing. Without stamps it took 184.

**What was tried.** Leaders refused any write in an unknown session while the node's sessions took over 9/32 of its memory. The node then took 115 and 125 MiB. But the flood fills that room and it stays full for seconds,
so 3 of 82 runs of `drover put` beside it failed after 4 s, where none of 115 had. That breaks two other promises: that no client keeps others from sending small requests, and that a new write is never turned away for this. It was not kept.

**Fix.** While a node's sessions take over 3/32 of its memory, new ones take turns (`Store.Pace`). A connection holds one turn at a time and is not read meanwhile, so the flood waits, nobody is refused,
and another client's new session waits one turn for each connection ahead of it, and at most a second. Other nodes' connections, which carry Redis commands, have turns of their own. A session that is among the latest 8,192 needs none.
The turns let sessions grow by that limit again in 15 s, and are half as many for each further quarter of it, down to a sixteenth. The wait comes before the node looks at the write, as a slow network's would, so it cannot make one apply twice.

The node says in its heartbeats how far apart the turns must be, and all that share a range with it keep to that. Its leaders also hold back links, long values and [stamps that are far ahead](far-stamp-ends-a-write-unknown.md), as they would for their own node.
That goes in the byte which said "over budget". Version 0.1.0 takes any value there but zero for true, so it needs no gate. A node of that version paces nothing.

On four cores of a very busy machine, with one run of each:

| Flood | Sessions and node before, MiB | After |
|---|---|---|
| Stamps 120 s ahead, at a leader of 8 GiB with a follower of 128 MiB | 106 and 180, after 50 s | 16 and 84, after 70 s |
| Two connections without stamps, at such a leader | 70 and 202 | 27 and 113 |
| Stamps 5 s ahead, at one node of 128 MiB | 32 and 109 | 17 and 84 |
| 20 connections without stamps, at such a node | 20 and 114 | 15 and 100 |

The last two reached only 30,000 writes a second, and so kept the promise before too. None of the 484 `drover put`s beside them failed after the fix.
Two nodes of 0.1.0 read the new heartbeats, and `verify` agreed. But a flood at their leader [still took the follower to 223 MiB](old-node-paces-no-sessions.md).
Three nodes of 128 MiB were also flooded for 70 s while they were killed and paused, and took up to 93 MiB. Beside that, 160,000 pipelined `INCR`s kept their order, and none of 2,168 increments that were repeated as new applied twice.

**Cost.** Meanwhile a node takes at most about 10,000 new sessions a second from clients for each 128 MiB of the node that is short, and as many from nodes. That holds for all its ranges. An honest client that is so fast, as over very many ranges, waits too,
and so do the reads behind its writes. A frame that waits stays in the memory for requests for longer.

**Test.** `TestNewSessionsOfPlainWritesStayWithinMemory`, `TestASmallFollowerOfALargeLeaderKeepsFewSessions`, `TestOnlyNewSessionsWaitAndNoneForLong` and `TestACallThatWaitsForItsTurnHoldsUpOnlyThoseBehindIt`.

**Independent test.** An independent tester flooded a real node of 128 MiB from 200 connections, with plain puts and with reads that keep 250 bytes. It stayed under 105 MiB, and the tests fail without the fix.
But the flood [held up another client for seconds](flood-takes-the-turns.md), which is mended in part.
