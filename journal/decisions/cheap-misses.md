# Reads that miss the row cache

## The problem
In the reference case a node holds 11 GB, leads 3.75 GB of it, and had a row cache of 3.2 GB. On cloud VMs, reads that missed [took 27% of all CPU](../measurements/quarter.md), and tipped nodes over.
A miss was 16% search of the memtables, 17% `calloc` for Pebble's cache, and only 11% `pread`. That cache had 2.1 GB, and most of it went on second copies of the row cache's values.

## The roofline
With the files in the page cache, on a cloud VM where a miss in the processor's cache takes 0.1 to 0.2 µs:

| Step | µs |
|---|---|
| `pread` of a block of 2 KB, as measured | 1.9 |
| Its checksum, and two copies of the value | 0.4 |
| Finding the key: two binary searches, about 10 misses | 1.5 |
| **A get** | **4** |
| A row of a span that is read in order: 0.4 to read, 0.4 to check and copy, 0.2 for its key | 1 |

## A cheaper miss
`BenchmarkMiss` has 1.4 GB, a quarter of it overwritten. Its figures are CPU time, from one run each on a shared machine. Compaction had left three sublevels in the first two runs, and one in the last, which flatters its unlisted get and its scan.

| µs | Before | With 1 and 2 | With 3 too |
|---|---|---|---|
| A get whose key is listed | | | **6.5** |
| Any other get | 22.0 | 14.7 | 11.3 |
| A scan of 10 | 85 | 48 | 44 |
| Warming, for each row | 5.7 | 2.3 | 1.6 |

1. **Values pass by Pebble's cache** (`values.go`). The engine keeps files of values open, with their indexes, and reads a block into a buffer that it uses again. By the profiles the fetch fell from 8.4 to 3.3 µs.
   A value of over 16 KB stays with Pebble, since no row can hold it. So does any read that a rewrite of a file may have overtaken, or that fails.
2. **A get skips the memtables** unless a table of hashes says that its key may be there, or a drop covers it (`recent.go`). That was 2.4 µs with a memtable of 32 MB. It costs each write one store.
3. **The key index says where each value is.** Pebble opens an iterator on a table of each level, with its index, before it asks that table's filter, which was 10 µs of the 14.7.
   A key takes 12 bytes and its length, and the index has a sixteenth of the row cache's size, which is twice what a reference node leads. **Every write of a listed key now searches its page,** for about 1.5 µs, where an overwrite of a cached row did not.
   *A wrong guess:* we first judged this not worth building, since the row cache would answer nine gets in ten. On VMs, leaders were uneven and changed often, and 30% of reads still missed.

## Fewer misses
4. **The row cache has the memory that Pebble's does not need:** nine sixteenths of `--memory` from 8 GiB on, where it had three eighths. That is 4.8 GB for the 3.75 that a reference node leads. Such a node's live heap was 0.4 GB, and its limit falls from 2.7 to 2.1.
5. **The ring spares rows that are worth another lap.** A leader's write, a miss or warming gives a row one lap, and each read another, up to three. A follower's write and a snapshot give none.
   With led rows for three quarters of the cache, mixed with twice as many others, over 99% of them stay. This replaces the rule that copied a row which was read in the last eighth of its lap.
6. **Rows that change size trade places** (`holes.go`). Half of the workload's overwrites outgrow their row, and each was appended. A cache that is seven eighths full now takes three overwrites of every key without turning.
7. **The caches follow the leaders** (`warm.go`). Each tenure warms its range, and so does the first miss of one that came by snapshot. An heir lists the keys of all its new ranges before it fills any rows.
   A replica that steps down takes its rows' laps away. In a test that swaps half of what is led, 3% of the led rows are then lost, and without that 17%.

Three nodes with `--memory 512MiB` had 600 MB each, three times their row caches, and 40,000 reads a second. Before these changes they read a file for 6.6% of gets, and with all but the last for 1.0%. Each is one run of 20 s.

## Misses leave the loops their cores
On the VMs, threads waited 12.8 s in each second for a core, and the loops synced only 62 times a second. A backlog made all 64 readers runnable. Their waits for a core then passed for waits for the disk, which added up to 32 processors.

A read now first asks the page cache alone (`RWF_NOWAIT`, on Linux). Only one that fails there counts as a wait for the disk. Clients' reads have a worker for every two cores, and one more for each read that is at the disk.
*A wrong turn:* those few workers at first still yielded after each job. On full cores they then did so little that 169,000 requests failed, in a run in which the old build refused some and failed none.

A read that has begun at the disk yields once before it holds a thread, so that others begin theirs. One node with `--memory 512MiB` led 2.5 GB, twelve times its row cache, and its files were dropped from the page cache every 2 s.
It had 15,000 reads and 1,500 writes a second, and made 10,000 reads of the disk. Without the yield, and with earlier forms of some other changes, read p99 was 5.8 s and 963 requests failed. With it that was 20 ms and 16 ms in two runs, and none was refused.

**`deep` could not be judged on four crowded cores.** Three nodes with 256 MiB and twenty times their row caches collapsed with reads of the disk, as the old build did, at 196 µs a request against 255. A fifth of that was the collector.
With 160 MiB and 3.4 GB the preload failed, since storage fell behind with memtables of 4 MB.
One node with 300 MiB and 6.2 GB **missed the limits** at 6,000 reads a second: read p99 was 3.5 s, and 14,090 attempts were refused. It led all its data, where the loans of memory assume a third, so its keys did not fit and a get took 1.3 reads of the disk.
The collector again took a fifth. So small a heap is near its limit, and the indexes of the open files add about 14 MB to it.

## What the VMs showed
Leaders stayed put only in the last of these runs, so the rows do not show our changes alone. Each is the old nodes' profile before a growth, with the reference case's data.

| Build | Misses, of all CPU | What we learned |
|---|---|---|
| `a6d7991e` | 49% | |
| `dfc594d7`, with 1, 2, 5 and half of 4 | 37% | Nodes led from none to 3,250 ranges, and were warmed only once |
| `8e253f8b`, with all | 27% | Two faults of ours, below |
| `6dc07b53`, without those | 11%, and warming 10% | With 1,830 leaders each, a quarter over their share, nodes fell from 6,000-14,000 reads of files a second to 1,000-3,000 in 100 s |

- **Too few files were kept open.** A quarter of the budget was 2,500, and we infer from the open descriptors and the profile that a node had more files of values. The others' misses took Pebble's whole path. It is half of the budget.
- **Warming took its waits for a core for work,** and rested three times as long. It got 0.065 cores, and hardly began on the rows. It has a least pace.
- **Half of warming went on iterating over keys that were listed already.** It fills those by their places, which took 1.5 µs a row against 1.9 here, and its least pace is 100,000 rows a second.

## What was not built
| Option | Why not |
|---|---|
| Our own search of Pebble's tables | It would repeat Pebble's rules for sequence numbers and range tombstones |
| Listing the keys of followed ranges too | Every write would search a page, and a write makes its key's place unknown |
| Reading from the page cache on the connection's goroutine | It would save the pool's few microseconds, but even such a read can wait for a disk's full queue |
| Places for values that lie in tables, as a snapshot's do until their first compaction | Every compaction moves them |
