# A flood of new sessions takes a small node past its memory

**Open.** It is what is left of [abandoned sessions](bug-abandoned-sessions-exhaust-memory.md).

**How it shows.** An independent tester's client spoke the native protocol, and used each session for one plain put, at over 100,000 a second. A node with `--memory 128MiB` may take 160. On four cores of a busy machine:

| Program | Sessions, MiB | Node, MiB |
|---|---|---|
| Before [stamps](stamps.md) | 69 and 71 | 156 and 201 |
| With them, and a client that has none | 63 and 71 | 175 and 176 |
| With them, and a client whose stamps are 5 s ahead | 96 and 122 | 193 and 202 |

A flood of `GETSET`s in new sessions took it to 178. On two cores, which the client shared, the node stayed under 140. Under the last of those loads a node of 256 MiB took 225, and one of 512 MiB took 330, but their caches were empty. No answer was seen to be wrong.

**Cause.** The map of sessions, which was 78% of the heap. A plain write is never turned away for its session, and that takes 80 bytes for 6 to 7.5 s. So only the node's speed bounds them, and not its memory.
Stamps have made it worse: even over the limit a leader takes one that is 6 s ahead, which nearly doubles that time.
And that limit is the leader's own, so one with much memory takes stamps 125 s ahead for a follower with little. Under a leader of 8 GiB, another tester's stamps of 120 s took a follower of 128 MiB to 463 MiB in 70 s, and it was still growing. Without stamps it took 184.

**What was tried.** Leaders refused any write in an unknown session while the node's sessions took over 9/32 of its memory. The node then took 115 and 125 MiB. But the flood fills that room and it stays full for seconds,
so 3 of 82 runs of `drover put` beside it failed after 4 s, where none of 115 had. That breaks two other promises: that no client keeps others from sending small requests, and that a new write is never turned away for this. It was not kept.

**What is left to try.** To pace new sessions for each connection, by its credit, so that the flood waits and nobody is refused. A smaller lead for stamps would undo only their part, and would end writes in doubt as unknown if their honest stamps were refused.

**Test.** `TestNewSessionsOfPlainWritesStayWithinMemory`, which is expected to fail.
