# Taking reads of the log off the loop

## The problem
The loop read old entries itself, and counted on the page cache. Where that has lost them, as under memory pressure or with direct I/O, one call of `Reclaim` took up to 50 ms, and write p99 at rest rose from 2 ms to 13-19.

## Each read
| For | How often | Now |
|---|---|---|
| Relocating entries out of the oldest segment | All the time | A `Gather` reads for up to 256 ranges on another goroutine |
| Applying entries that have left the cache, and Raft's search of them before a campaign | Every range after a crash, and when applying lags | **Still on the loop** |
| Sending to a follower that lags | | Was a job already, except in the turn in which Raft wins |
| Keeping or reading a leftover's tail, finishing a history, and mending a lost entry | After a missed split, in a recovery, or after rot | **Still on the loop:** up to 16 or 32 MB, or one range's log for a history |
| Single entries, for a doubted replica, a fork, or a peer of 0.2.0 | After a reboot or with a snapshot | **Still on the loop** |

The simulator looks at the stack of each read of the log, and fails one that the store makes outside a job and those eight functions. With applying left off that list, it failed 11 of 40 seeds.

A way to apply without reading was built: Raft gets entries with only index, term and type, and the replica reads the payloads in a job. It passed 200 seeds and all scripts. Once merged with several loops,
`stranded_replica_applies_promotion` failed 9 of 12 draws: a restarted lone voter was elected, but did not count as leading. The cause was not found, so it was left out.

## What else was considered
| Way | Why not |
|---|---|
| Read for one range at a time | Thousands of ranges hold a segment, and each read would cost a turn of upkeep |
| Gather, and then relocate what is in memory | A busy range evicts more during the read, and would never be complete. So a range keeps what it evicts while it is being gathered, up to one piece |
| Tell Raft that committed entries are not available yet | The library panics |
| Only warm the page cache in a job | It promises nothing under memory pressure, which is when it matters |
