# Data far larger than memory

**The problem.** At 18 TB nearly every read goes to the disk. With four times as much data as memory, at the brief's rate, one cluster had a read p99 of 360 ms
and refused 860,000 requests. Another, with faster disks, had none of that. A count of the reads had found that a get costs one small read, and that the trouble lies elsewhere.

**Method.** The [`deep` run](../docs/many-machines.md#the-deep-run), on cloud VMs of 8 cores whose disks answer in 0.1 ms. Each node has 12.8 GB of data, 3.2 GB of memory with
its page cache, and `--memory 2GiB`. It serves 31,250 reads a second and applies 25,000 writes. Most runs had three nodes and half the load, which is the same for each node.
*Slow reads* means 300 µs more for every read of a data file, in a system call. On these VMs such a read then took 0.7 to 1.1 ms, counting the waits for a core.
Each row is one run, the VMs differ, and where nodes of one run had different settings, the machine is part of the difference.

## Results
Times are in ms. The JSON is in [docs/results](../docs/results), as `deep-*.json`. No run had a wrong answer.

| Build | Reads | Nodes | Read p99 | Write p99 | Refused | Failed | MB/s into a new node |
|---|---|---|---|---|---|---|---|
| Before (`3f4605a`) | Fast | 3 | 2,441 | 2,327 | 50,823 | 0 | |
| Before | Slow | 3 | 10,000 | 10,000 | 1,452,079 | 441,662 | |
| `ff20cb9`, with blocks of three sizes | Slow | 3 | 578 | 432 | 23,141 | 0 | |
| `c4c48c7`, with no shedding of mildly slow nodes | Fast | 3 to 5 | 12.3, then 8.1 | 23.3, then 18.4 | 0 | 0 | 81 |
| **`db27d30`** | Fast | 6 to 10 | **14.5, then 12.3** | 25.5, then 30.8 | **0** | 0 | **63.5** |
| **`ad90f2d`,** stopped 86 s after the join | Slow | 6 to 10 | **10,000** | 6,914, then 8,585 | **22,195,972** | 781,235 | About 10 |

The run at `db27d30` met every limit of `deep`. Its read p99 in the first 30 s, with cold caches, was 301. Three nodes counted as slow for moments, and so were excused
from being even. In the run from 3 to 5, a node was killed for its memory while replicas were being compared (see below).

**With slow reads the limits are missed by far.** A read took 1.1 ms, the nodes were at the end of their CPU even before the join, and the load's retries kept them there.

Six more growths were stopped unfinished, and have no JSON. Four had slow reads: each refused from 60,000 to some millions of requests, and new nodes got 15 to 35 MB/s.
The best of them, with no shedding of mildly slow nodes, refused nothing before the join, with a read p99 of 9 to 34 in sampled seconds. Two had fast reads: one collapsed as nodes
shed their leaders in turn, and one, for the same reason, never stayed even for a minute.

| What the disks did | Reads for each get | KB for each get | Bytes written for each byte | A read, at the device |
|---|---|---|---|---|
| Before | 0.66 | 7.3 | 4.5 | 0.11 |
| `db27d30`, before the join | 0.57 | 3.6 | 2.5 | 0.09 |
| Old nodes, in the minute after | 0.60 | 7.4 | 6.6 | 0.11 |
| New nodes, in the minute after | 0.64 | 10.5 | 8.8 | 0.12 |
| Ten times memory | 0.88 | 7.2 | 4.0 | 0.10 |

In that minute the old nodes reclaim what has left, and the new ones separate their values, each once. Both used three cores. No run went on until that was over.

**At ten times memory** (1.28 GB, `--memory 800MiB`, three nodes, 70 s), the full rate was not held: 349,985 requests failed, and 504,443 before the loans. Both times
the preload had left one node far behind. At 70% of the rate, once it had caught up, nothing was refused, with a read p99 of 45. Two of the nodes then served 30,000 reads a second each.

**With disks capped at 16,000 operations a second** (three nodes, 70 s), 60% of the rate takes 10,900 reads and 2,400 writes. With cold caches that was too much: in the first 25 s
1,764 requests failed. After that, read p99 was 9 to 19 in sampled seconds.

## What was built
1. **Spare processors** (`node/processors.go`). A goroutine in a read keeps its Go processor, so a node had as many reads in flight as cores, and its loop waited too. A node now adds twice
   as many processors as it has reads in flight, up to 32, and none while its data is in memory. It has 64 readers, not 32.
   A fixed number lost: with 16, 64 and 128 spare, the median collection stopped the world for 1.2, 3.4 and 6.1 ms. (`ff20cb9` has one for each reader.)
2. **Readahead into our own buffers** (`storage/readahead`). Compaction read a block at a time, from hundreds of files by turns, and each file's index again on each return. With slow reads it
   wrote 0 to 8 MB/s where it needed 50. Asking the kernel to read ahead saves requests, but not the calls. Reads of files fell from 1.17 to 0.68 for each get.
   - With a fixed size of buffer (`ff20cb9`), several streams evicted each other's, and read three times the bytes that they used. A run now halves its buffer when it loses one.
   - An error in the bytes ahead is reported as damage. The first version fell back to the exact read, and the test of failed I/O caught it hiding a bad sector. Only a cure still falls back.
3. **Blocks of 2 KB.** Side by side, a get read 4.8 KB against 6.5 KB, in as many requests, with no difference in CPU that we could see.
4. **A table may refer to 400 files of values,** not 100, where there is memory for their buffers. At 200, with slow reads, compaction fell 5 GB behind in three minutes; at 400 it had nothing to copy.
   **That flatters every run here:** the copying is only put off, until 25 GB has been written to a node, and no run lasted so long. A count at a smaller scale says that it then costs about one byte for each byte written, not 2.8.
5. **A snapshot's values are separated at their first compaction** (`storage/separate.go`). They used to be copied at every one. A test shows that later compactions write under a tenth as much.
   The first version took the journal's table of one key for a snapshot's. Compactions then copied all values, and a full disk's least free space fell from 95 MiB to 20.
6. **The row cache lends memory to the block cache** (`storage/loans.go`) once the keys that a node leads no longer fit. At ten times memory, a node with the old division read blocks of keys 6,500 times
   a second, and its neighbours, given half or three quarters more, 2,200. That node was also behind with compaction, which accounts for some of it.
   With the loans a node of 800 MiB peaked at 1,021, just over its bound. A quarter of each loan is now kept back for the allocator, which was not run again.
7. **Answers to reads of the disk share sends,** waiting at most 0.5 ms. Each had its own, which was 4% of a node's CPU. The gain was not measured alone.
8. **For a terabyte:** memtables, files and the log's wait for a flush grow with the disk's size, and the limit on open files with memory. No store that large was run.

## What lost, and wrong guesses
- **Direct reads** would save 7 µs of the 27 that a read costs the kernel here, of about 90 for a get that misses. They would also give up the page cache's hits, so they were not built.
- **Keeping long runs from being displaced by gets** (`bfc2fe6`, `43983ba`) was to make snapshots read in larger pieces. They did not, and gets read a quarter more bytes.
- **We expected the disk to be the limit. It is the CPU:** a node uses 3.7 cores with fast reads and 4.6 with slow ones, and the VMs' hosts counted up to 89% of all eight.
  A weaker VM therefore has no room left for sending snapshots.
- **A node was killed at 3.1 GB,** by glibc's arenas and not by the buffers. With one arena (`4cd84ab`), nodes stay near 2,100 MiB.

## What is left
- **With slow reads a snapshot goes at 4 to 10 MB/s.** Its one goroutine waits for each read, and gets 10 to 30 KB from it: the preload leaves each file with pieces of 60 KB that lie seconds apart in the stream,
  so the buffers are evicted in between. It needs several reads in flight. The pace should also heed the queue of clients' reads.
- **Shedding leaders from a node that is merely busier** ([slow-nodes](slow-nodes.md)) gives the others more load on cold caches. It began the refusals in several of the runs above.
- **A bulk load can outrun compaction on a small node.** With `--memory 800MiB`, one compaction of the whole store let level 0 reach its limit, and the node then needed snapshots.
- **In `grow`,** at a quarter of its size on a busy machine, a request cost 40.5 and 36.0 µs before these changes (`5477b2b`), and 43.4 and 35.8 µs with them. Latency was too noisy there to compare.
