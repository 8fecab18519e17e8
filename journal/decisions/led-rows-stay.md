# The rows that a node leads stay in memory

## The problem
At the reference load a node leads 3.75 GB, and its row cache has 4.8. Yet six old nodes of a full run on cloud machines read files 1,100 to 3,000 times a second, and spent this on reads, of 2.16 cores each:

| Part | Of the node's CPU | Of that |
|---|---|---|
| Clients' reads that missed, with their replies and wake-ups | 4.4% | Gets 2.3, scans 1.3 |
| Warming | 3.9% | For about six new leaders a second |
| Refreshing the caches at each commit | 3.1% | The key index 2.1 |
| Followers' reads for undecided writes | 1.3% | |
| Scans for a range's size | 1.1% | 2.3% during the moves |
| Hits | 5.9% | |

## Why there were misses
No metric counted them. `storage_missed_gets_total`, `storage_missed_scans_total` and `storage_warmed_rows_total` now do.

Three nodes at a sixth of the size, with the same ratio of data to cache and leaders that stayed put, were given a counter for each cause. Of 10,300 reads a second on each, these left memory:

| Cause | A second |
|---|---|
| A get of a value of over 16 KB, which no row holds | 10 |
| A scan that meets one | 2 |
| Any other read of a client | Under 1 |
| A follower's read, to apply a write that its leader had not decided | 40 to 60 |

So a steady node misses next to nothing. But the cloud's nodes led 1,500 to 1,600 ranges, which fill 95% of the cache, and each traded about six of them a second.
`BenchmarkHeir` does the same at an eighth of the size. It missed 4% of its reads, and its profile has the shape of theirs.

**The ring was the cause.** It made room only at its tail. To free one range's 2.6 MB in a cache that is 95% wanted, the tail passes 50 MB, and every row in that loses a lap.
Most rows are read once in three minutes, so they ran out of laps while rows that had been given up lay elsewhere in the ring.

## What was built
Figures are CPU time on a crowded machine, one run each, unless they say otherwise.

1. **A new row takes the place of a spare one** (`rowcache/reuse.go`). Rows that are followed, or no longer led, are in lists by size, as holes were. The ring turns only when none fits.
   `BenchmarkHeir` missed **0.41% of its reads, from 4.05%,** of which 0.14 are large values. A row's header grows by 9 bytes, which is 0.9% of the cache at 1 KB.
2. **A commit's writes search the key index together** (`keyindex/together.go`). `BenchmarkNote` took 0.80 and 0.96 µs a write, from 1.86 and 3.29.
   The writes are in order, so each search for a page now begins at the last one: 0.30 to 0.34, from 1.23 to 1.34, in three runs at a quieter time.
3. **Warming reads file by file** (`warmrows.go`). It gathers the keys of up to 8 MB, sorts them by their places, and reads extents. Rows are prefetched sixteen at a time.
   A range of 2.5 MB took 54 reads of files, from 158, and a trade of leaders 10.0 ms, from 16.4 and 19.7. The pace follows the cost, so a cold node took 39 to 44 leaders a second, from 32.
   - The old way tried each page by its places, and gave up after eight searches. A value of under 256 bytes has no place, and the workload has twenty in a page. So every page paid for eight searches *and* an iterator.
     The searches are now counted before any is made.
   - A commit in the middle of a page lost the rest of its rows, since nothing is cached by a read that a commit has overtaken. Rows that wait now move on to the next overlay.
   - *Two wrong turns.* Walking every page that lacked a row would have had a new node read a third of each snapshot again, for the sake of values too large to cache.
     And giving up the waiting rows once a whole layer had passed unseen lost nine tenths of them in the test with slow reads. The key index now vouches for those.

   `TestWarmingNeverCachesAStaleRow` commits random writes during each read of a file. It caught each of three planted omissions in four or five runs of five.
4. **A large store warms while its cache has rows to spare.** Warming stopped once the files held 15/4 of the cache, which is 18.1 GB on a reference node, dead values included. Cloud nodes had reached 17.7.
   Such a node took its leaders cold, and called them warm. It showed when `BenchmarkHeir` was run with 300 ranges, whose files pass that bound half way: 3.4% of reads missed in spite of 1 to 3.
   The lists know how much is spare. With a bound of an eighth of the cache 0.72% missed, and with a thirty-second **0.38%.** Warming then displaces only such rows, however large the store is.
5. **Leaders decide [behind unapplied entries](conditional-writes.md#later-deciding-behind-unapplied-entries),** which spares followers most of their reads.
6. **A scan for a range's size goes by the caches** (`listedpairs.go`), if the key index lists all of it. Places and rows have the lengths, and an iterator of the same moment seeks the rest.
   Running nodes chose either way at random: 1.04 ms of CPU a scan (477 of them), against 1.74 (508). `BenchmarkHeir` shows no gain, 0.80 against 0.75, since its keys have few old versions and each large value costs a seek.

On an idle machine, in turns, three times each, with 300 ranges:

| | With 2 | With 1 to 3 |
|---|---|---|
| Reads that miss, % | 6.46, 6.47, 6.43 | 3.47, 3.46, 3.45 (see 4) |
| A trade of leaders, ms of CPU | 8.6, 7.1, 8.9 | 5.9, 5.8, 6.4 |
| A leader of a cold node, ms of CPU | 10.6, 10.1, 12.3 | 7.1, 7.7, 7.8 |

Twelve cloud machines of 4 cores then ran the reference load for 270 s, with 1, the first half of 2, and 3, beside a run from before. The builds differ in more than this, and leaders changed far less in the second, so it flatters warming.

| | Before | After |
|---|---|---|
| Reads of files, for each get | 0.041 | 0.014 |
| Clients' misses, of the CPU | 2.1% | 1.2% |
| Warming | 2.7% | 0.1% |
| The key index, at commits | 2.3% | 1.2% |
| Followers' reads | 1.2% | 1.8% |

A node missed 100 to 190 gets and 12 scans a second, of 32,000 reads. By the profile four fifths of the gets' time was followers', which 5 came too late for.

A growth from 12 to 20 of those machines, with 1 to 5, showed less. Followers' reads were gone, at 0.1% or less. But nodes were called slow by turns, and leaders kept moving:

| Six old nodes | Before the moves | During them |
|---|---|---|
| Warming and cooling, of the CPU | 7.3% | 5.9% |
| Clients' misses | 4.5% | 3.7% |

**At about 1,600 leaders the cache still loses led rows.** One node went from 1,517 to 1,606, and from 91 missed gets a second to 717, which took minutes to ebb. Another went to 1,628 and lost none.
The profiles have the ring turning under warming, so no spare place was left. We did not trace whether the cache was truly full, or held rows that are no longer led and in no list:
`Cool` does nothing while the cache has room, and passes over keys that the index does not list, as after a preload.

## What lost
**Prefetching all of a read's lease, its overlay's node and its value** (`6c934ef1`, reverted in `bb6f74f0`). `BenchmarkGet` fell from 0.57 µs to 0.34 in batches of four, and from 0.47 to 0.40 in batches of sixteen.
On running nodes hits took 8.4, 7.4 and 5.8% of the CPU, against 9.4, 7.2 and 7.5. With one build that chose at random for each batch, they took 2.71 and 3.24 s, against 3.05 and 3.05. The wait mostly moves into the prefetch.

## What is left
- **A trade of leaders still costs 6 to 10 ms of CPU,** a fifth or a quarter of it for cooling. Leaders that move less would save more than cheaper warming can.
- **A hit costs 2.5 to 3 µs,** which is 6% of a node. It is about nine misses in the processor's cache, of which none stands out.
- **A single miss is no cheaper:** about 200 µs on those machines for a key that is not listed, most of it in opening an iterator on a table of each level. Misses are rare now, and so find nothing in the processor's cache.
- **A value of over 16 KB always misses,** and so does a scan that meets one. Those are most of what clients still miss.

## What was not built
| Option | Why not |
|---|---|
| Forget a range's rows as it is given up, which leaves holes | A leader that comes back, and the snapshot of a range that is leaving, would read the disk. And a list of holes ended wherever the tail had passed one |
| Stacks of spare places on Go's heap, checked as they are popped | No bytes in the header, but stale entries have no bound |
| Skip the key index for a write whose row is cached | Its place must still be forgotten, before the row can be lost |
