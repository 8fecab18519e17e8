# Taking reads of the log off the loop

## The problem
The loop read old entries itself, and counted on the page cache. Where that has lost them, as under memory pressure or with direct I/O, one call of `Reclaim` took up to 50 ms, and write p99 at rest rose from 2 ms to 13-19.

## Each read
| For | How often | Now |
|---|---|---|
| Relocating entries out of the oldest segment | All the time | A `Gather` reads for up to 256 ranges on another goroutine |
| Applying entries that have left the cache, and Raft's search of them before a campaign | Every range after a crash, and when applying lags | Raft gets outlines, with only index, term and type. The replica reads the payloads in a job |
| Sending to a follower that lags | | A job |
| Keeping or reading a leftover's tail, finishing a history, and mending a lost entry | After a missed split, in a recovery, or after rot | **Still on the loop:** up to 16 or 32 MB, or one range's log for a history |
| A few entries that a message asks about: for a doubted replica, a fork, a voter with only a log, or a peer of 0.2.0 | For many ranges after a crash | A `Recall`: the read fails, a job makes it, and the message is taken again |
| The first entry of each unapplied term, before a snapshot replaces the replica | With such a snapshot | **Still on the loop** |

The simulator looks at the stack of each read of the log, and fails one that the store makes outside a job and five functions. Most of those precede a reset of the log that cannot be put off, so each would need a state of its own.

**Outlines uncovered an older fault.** With them `stranded_replica_applies_promotion` failed 9 of 12 draws: a lone voter was elected, and never served. A replica's turn applies, does its duties, and applies what those have brought.
If the leader's first entry applied only in that last step, nothing gave it another turn, and it has no follower whose answer would. Any wait in applying could have caused that. Such a turn asks for another, and all 12 draws pass.

## What else was considered
| Way | Why not |
|---|---|
| Read for one range at a time | Thousands of ranges hold a segment, and each read would cost a turn of upkeep |
| Gather, and then relocate what is in memory | A busy range evicts more during the read, and would never be complete. So a range keeps what it evicts while it is being gathered, up to one piece |
| Tell Raft that committed entries are not available yet | The library panics |
| Only warm the page cache in a job | It promises nothing under memory pressure, which is when it matters |
