# One order for a connection

This supersedes [pipelining](pipelining.md), [overlapping-ranges](overlapping-ranges.md), and what [redis-door](redis-door.md) says of the order of commands.

**Problem.** A Redis connection's commands were ordered only by key, and [ordinary pipelines lost updates](../bugs/pipelines-pass-each-other.md).
Ranges share no log, so two writes to different ranges are in order only if the second waits for the first, or if both are one transaction.

## The designs
Each has one command under way at a time. That deleted the table of a connection's keys, the followers of scans, the comparing of `RANGE`s, the guard's filter of keys, and the router's key queues.

| Design | Commit | What arrives together |
|---|---|---|
| In turn | `ece4d851` | Goes one after another |
| Timed packs | `86554cb3` | Is one *pack*: a transaction, a program, or two passes of reads. A connection whose pack took longer than its members would have sends them apart for a while |
| **Packs that spare busy keys** | `09b33aa4` | The same, but a key that another connection of the node has just used joins no pack on other keys |

Thousands of commands a second, through one node of three. All shared four cores with the load, on a crowded machine, so differences of under a half mean little. There were 100,000 keys in 32 ranges, and values of 100 bytes. No command failed.

| Pipeline | Connections × depth | 0.5.0 | In turn | Timed packs | **Chosen** |
|---|---|---|---|---|---|
| `SET`, not pipelined | 50 × 1 | 15 | 24 | 18 | 15 |
| `SET` | 1 × 100 | 37 | 1.7 | 20 | 16 |
| `SET` | 50 × 16 | 81 | 25 | 22 | 17 |
| `SET` | 4 × 1,000 | 119 | 4.5 | 40 | 49 |
| `GET` | 1 × 100 | 86 | 2.5 | 52 | 47 |
| `GET` | 50 × 16 | 259 | 63 | 98 | 84 |
| `GET`, `SET` | 1 × 100 | 35 | 2.0 | 18 | 16 |
| `GET`, `SET` | 50 × 16 | 77 | 38 | 28 | 26 |
| `SET`, and `INCR` of one key | 200 × 16 | 128 | 61 | 6.0 | 31 |
| Two `GET`s and a `SET`, of Zipf's keys | 50 × 16 | 110 | 43 | 8.3 | 19 |
| `HSET`, `EXPIRE` | 1 × 100 | 1.5 | 1.2 | 13 | 11 |
| `HSET`, `EXPIRE` | 50 × 16 | 14 | 13 | 18 | 24 |
| `HGETALL` | 1 × 100 | 52 | 2.5 | 10 | 9.2 |
| `HSET`, and `HINCRBY` of one key | 50 × 16 | 14 | 13 | 6.0 | 11 |

Begun with one range, the three rows of pipelined `SET`s were 55, 96 and 120 on 0.5.0, and 80, 85 and 60 as chosen: such a pack is one entry.

The finished code and 0.5.0 then ran in turn, three times each, with 32 ranges. An `EXEC` counts as its three commands.

| Pipeline | Connections × depth | 0.5.0 | Finished |
|---|---|---|---|
| `SET` | 1 × 100 | 25, 32, 30 | 21, 20, 19 |
| `SET` | 4 × 1,000 | 96, 108, 114 | 35, 36, 32 |
| `GET` | 1 × 100 | 78, 82, 78 | 56, 46, 51 |
| `GETSET` | 1 × 100 | 27, 26, 23 | 1.4, 1.4, 1.4 |
| `RANGE` | 1 × 100 | 26, 28, 26 | 2.3, 2.3, 2.2 |
| `MULTI`, `SET`, `EXEC` | 1 × 99 | 39, 37, 38 | 4.5, 4.5, 3.8 |

**Why packs.** With few connections they are 4 to 20 times as fast as commands in turn, and that is how data is loaded in bulk. With many connections the two are close, and in turn is ahead where keys are shared.

## Wrong guesses
- **That a connection could time its own packs.** A key in a pack is locked for two commits, so a counter in 200 pipelines left 6,000 commands a second, with a p99 of 1.2 s. Single commands waited behind the same locks,
  so each connection found its packs no slower than those. Only the node sees that a key is shared.
- **That a pack could wait for locks as a transaction does.** In a surge of `drover-lab chaos` packs waited until their deadline, and 500 and 2,973 writes ended as `UNKNOWN` in two runs. A pack now has half of its time, and gives way at the first refusal.

## What pipelines have lost
- **Across ranges, a third to four fifths of their rate.** The check of cost counts 3,420 statements for a pipelined `GET`, after 1,949, and 28,900 for a `SET`, after 11,300.
- **What is never packed** takes a round trip or a commit each: writes that return the old value, which need [their two steps](../bugs/old-value-finds-no-room.md), `RANGE`s, and `EXEC`s.
- **In an overload, a pipeline of busy keys takes much longer.** Those of 500 `SET`s in a surge of `drover-lab chaos` took up to 9 s to drain, and about 1 s before. A library with one deadline for a whole pipeline can time out on that.
- **A range that is down fails all behind it,** on a connection that many callers share too.
- **A pack is a transaction.** If its first range loses its majority amid the commit, its other keys stay locked until that is back. If its answer is lost and passes 64 KiB against all expectation, it ends as `UNKNOWN`.

## Left for later
Packs of `EXEC`s. Knowing each key's range at the port, so that busy keys are packed within it. A pack of collection reads without the log.
`routing/chain` still has chains of many commands, since ranges must serve those of 0.5.0, and the simulator drives them. They can go with that release.
