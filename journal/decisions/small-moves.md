# What a small move costs

## The problem
In `grow`, the nodes took 17.8 cores during the moves, against 9.7 before and 15 after, and [write p99 doubled](../measurements/loops-beside-0.2.0.md). A move carries only 0.6 MB, which a plain copy sends for under 1 ms of CPU.

## Where it went
CPU for one move, in ms, from profiles of 15 s and about 1,050 moves. Three nodes grew to five on four cores of a shared VM, with 1,000 ranges and 4,000 writes a second.
Each column is one run, and the second has all other changes between the two builds.

| Node | Work | `a6d7991e` | `43bd7567` | What was changed |
|---|---|---|---|---|
| Receiver | Reading the stream, and building and syncing the table | 3.4 | 2.4 | Blocks of 16 KiB, [if the rows fit in memory](base-files.md#larger-blocks) |
| | Ingestion: three syncs, and a new version of the tree | 0.85 | 0.22 | Six snapshots share one |
| | Grants: about 18 system calls for ten chunks | 0.44 | 0.10 | Four or more go in one |
| | Fresh pages for the heap and the row cache | 2.3 | 1.2 | Pebble allocates 16 times a table's index, which larger blocks shrink. This row also varies most with the host |
| Sender | Reading and sending | 1.7 | 1.8 | Nothing for rows in memory |
| All four | Rebuilding Raft's library for each step | 0.58 | 0.33 | A range keeps it through the last three steps |
| | Applying the steps | 0.35 | 0.23 | |
| | Reports, and the planner's calls | 0.56 | 0.46 | |
| | Warming a new leader | 0.59 | 0.42 | |
| | **Sum** | **10.8** | **7.2** | The rows without a change fell by 0.4 in all, which is the noise |

Two costs show only elsewhere.
- **Each snapshot sealed a layer of writes, at both ends.** Pebble gets a hot key once for each layer. A snapshot's view takes the open layer's writes along instead.
  That nearly cost backups their last writes, since they froze one span's view for all spans. Only a view that is not cached may be used so.
- **A sender opened each file of values, and read its index, for every range.** On cloud machines with ranges of 2.6 MB, reading those files was 40% of the sender's work. It uses the files that are open for clients' reads. That share was 38 to 47% in the next run, in which too few files stayed open, and 31 to 35% in the one after.

*Wrong guesses:* range tombstones took 0.1% of the old nodes' CPU, and no ingestion forces a flush, since its space is fresh. Most of the rise from 9.7 cores was not the moves' at all, but that of four more nodes.

## On an idle machine
`bench grow --short --ranges 5000 --bytes 2857MB --before 25s --hold 15s` on a cloud VM of 32 cores, in turns, with the seeds 83151 to 83153. The new build is `8e253f8b`, with `--load-cores 0`.
The third pair took profiles. No request failed, and no answer was wrong. Times are in ms.

| Pair | Build | Stolen, s | Write p99 before | During | Its median second | After | Write p50; read p99, during | Cores before; during; after | Until even, s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 5 | 11.0 | 15.5 | | 11.6 | 5.9; 6.2 | 7.9; 13.9; 11.0 | 54 |
| 1 | New | 2 | 6.6 | **43.8** | 21.6 | 5.9 | 6.9; 3.4 | 7.0; 11.5; 10.6 | 34 |
| 2 | 0.2.0 | 7 | 8.8 | 14.0 | | 12.9 | 5.5; 4.3 | 7.0; 11.9; 10.5 | 52 |
| 2 | New | 501 | 17.8 | 30.7 | 22.9 | 14.8 | 9.2; 17.2 | 7.4; 12.4; 10.9 | 34 |
| 3 | 0.2.0 | 239 | 11.5 | 40.2 | | 16.6 | 10.4; 5.9 | 7.6; 12.4; 11.1 | 59 |
| 3 | New | 5 | 5.6 | 10.5 | 6.7 | 5.9 | 3.4; 3.4 | 7.0; 12.6; 10.8 | 33 |

**The moves take few cores, and yet the target of 1.3 times is missed in every run.** In the first, all writes were slow for just as long as the moves lasted, on the hot range as elsewhere. Reads were not, and the pace did not fall, so the loops were prompt.
That points to the disk, which all ten nodes share. The runs' records of syncs were not kept, so **this is not shown.** Later runs on such a machine found its disk full at 22,000 to 25,000 requests a second.

## One file for several snapshots
Six synthetic logs synced 16 KiB each millisecond, beside four writers of 0.6 MB about 50 times a second. The pattern changed every 400 ms, on a disk that other work kept busy. This is an entry's wait for its sync, in ms:

| Beside the logs | p50 | p90 |
|---|---|---|
| Nothing | 0.51 | 2.8 |
| A new file each time, synced | 1.09 | 5.8 |
| The same, written back but not synced | 0.74 | 3.7 |
| The same bytes appended to one file | 0.59 | 3.7 |

So a snapshot of up to 4 MiB stays in memory until it is whole, and is then appended to the table of those before it. Six take four syncs, where they took 24.
Only moves for balance wait for each other, and for 250 ms at most. The price is one more copy of the bytes, and that a bad index of such a table costs six replicas.

## What replicas leave behind
On cloud machines with 11 GB a node, each old node rewrote 50 MB/s of values as soon as the moves ended, with a tenth of its CPU. The dead share that it bore had dropped from 40% to 20% at once.
A busy node with room now gives that allowance up at 8 MiB a second. That has run only in a unit test.
