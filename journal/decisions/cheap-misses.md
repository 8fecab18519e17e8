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
| Finding the key: a filter for each of four levels, an index and a block, about 20 misses | 3 |
| **A get** | **5** |
| A row of a span that is read in order: 0.4 to read, 0.4 to check and copy, 0.2 for its key | 1 |

## What was built
`BenchmarkMiss` has 1.4 GB, a quarter of it overwritten, and three sublevels. Its figures are CPU time, from one run each on a shared machine. The first two changes were measured only together.

| µs | Before | After |
|---|---|---|
| A get, with Pebble's cache cold; warm | 25.5; 22.0 | 15.6; 14.7 |
| A scan of 10 | 85 | 48 |
| Warming, for each row | 5.7 | 2.3 |

1. **Values pass by Pebble's cache** (`values.go`). The engine keeps files of values open, with their indexes, and reads a block into a buffer that it uses again. By the profiles the fetch fell from 8.4 to 3.3 µs.
   A value of over 16 KB stays with Pebble, since no row can hold it. So does any read that a rewrite of a file may have overtaken, or that fails.
2. **A get skips the memtables** unless a table of hashes says that its key may be there, or a drop covers it (`recent.go`). That was 2.4 µs with a memtable of 32 MB. It costs each write one store.
3. **The row cache has the memory that this frees:** half of `--memory` from 8 GiB on, where it had three eighths. That is 4.3 GB for the 3.75 that a reference node leads.
4. **The ring spares rows that are worth another lap.** A leader's write, a miss or warming gives a row one lap, and each read another, up to three. A follower's write and a snapshot give none.
   With led rows for three quarters of the cache, mixed with twice as many others, over 99% of them stay. This replaces the rule that copied a row which was read in the last eighth of its lap.
5. **A replica that came by snapshot is warmed at its first miss.** It counted as warm even if the cache had been full when it arrived, as it is for a third of a new reference node's replicas. Rows that are cached already only gain a lap.

## What is left, and what was not built
Finding the key is 10 µs of the 14.7. Pebble opens an iterator on a table of each level, with its index, before it asks that table's filter.

| Option | Why not |
|---|---|
| The list of keys also says where each value is, so that a miss is one search and one `pread` | It would come near the roofline. But it takes 4% of the led data in memory, so it fits only where the row cache already answers most gets, and every write would have to search it |
| Our own search of Pebble's tables | It would repeat Pebble's rules for sequence numbers and range tombstones |
| Tell the engine which spans the node leads | A second record of leadership. Laps give the same order without it |
