# Data far larger than memory

**The problem.** At 18 TB nearly every read goes to the disk. With four times as much data as memory, at the main job's rate, one cluster had a read p99 of 360 ms
and refused 860,000 requests. Another, with faster disks, had none of that. A count of the reads had found that a get costs one small read, and that the trouble lies elsewhere.

**Method.** The [`deep` run](../../docs/internals/many-machines.md#the-deep-run), on cloud VMs of 8 cores whose disks answer in 0.1 ms. Each node has 12.8 GB of data, 3.2 GB of memory with
its page cache, and `--memory 2GiB`. It serves 31,250 reads a second and applies 25,000 writes. Most runs had three nodes and half the load, which is the same for each node.
*Slow reads* means 300 µs more for every read of a data file, in a system call. On these VMs such a read then took 0.7 to 1.1 ms, counting the waits for a core.
Each row is one run, the VMs differ, and where nodes of one run had different settings, the machine is part of the difference.

## Results
Times are in ms. The JSON is in [the reports](../measurements/results), as `deep-*.json`. No run had a wrong answer.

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

## A second look at slow reads
**The limits are still missed at the full rate.** The nearest run held 60% of it, with each node kept off one of its eight cores. All runs below had the same ten VMs and slow reads, and
were of `620a6d7`, with or without the two changes that follow. The hosts took up to 47% of one VM's CPU, up to 39% of a second's and up to 35% of a third's.

| Build | Rate | Read p99 | Write p99 | Refused | Failed | MB/s into a new node |
|---|---|---|---|---|---|---|
| Without, and later with; no growth | 100% | 380 to 1,250 in sampled seconds | 43 to 1,070 | 2.6 million attempts by one node in two minutes | Not counted | |
| **With** | 60% | **29.6, then 22.0** | 35.8, then 30.3 | **0** | 0 | **61** |
| Without, stopped 125 s after the join | 60% | 51.5, then 47.4 | 47.6, then 50.4 | 0 | 0 | About 35 |

The first row is seven minutes of one load, during which we tried the settings below. Its nodes were preloaded with fast reads. The second moved its 120 replicas in 125 s, and every answer and the read-back were right.
It then **never stayed even for a minute,** as two nodes counted as slow by turns, and we stopped it after 150 s more. So its JSON (`deep-60-slow-windows.json`) has no rate: that is 7.7 GB ÷ 125 s.
A comparison of its replicas was stopped after 100 s, unfinished. Nodes peaked at 2,184 MiB.

The third (`deep-60-slow.json`) had moved 66 replicas in the same 125 s. **The machines explain part of that difference:** before its join a read of a file took 1.13 ms, against 0.75 in the second run,
and its worse latency before the join cannot be owed to snapshots. So the benchmark below is the better evidence for the windows.

**The delay blocks as a read does, and costs a little more.** It is 4 to 6% of a node's CPU, where the real reads are 16 to 18%. It is harsher than a slow disk in two ways: a thread
sleeps twice for each read, and a read that the page cache answers waits too. We left it as it is.

**Threads piled up on one core.** We had blamed a lack of CPU, but a saturated node on a quiet host was idle for a quarter of the time, while its threads waited 30 s in each second for a core.
These VMs' disks have one queue. Up to 28 runnable threads stood on the core that takes its interrupts, while other cores had none. Each row below is of live nodes, for 3 s at a time:

| | Threads waiting for a core, before | After | A read, in ms, before | After |
|---|---|---|---|---|
| `taskset` to the other seven cores, two nodes | 13; 14 | 5 to 7; 7 to 12 | 0.84; 0.82 | 0.59 to 0.61; 0.62 to 0.69 |
| `rq_affinity` of 2, two nodes | 32; 38 | 10 to 18; 28 to 29 | 1.15; 1.47 | 0.69 to 0.84; 1.08 to 1.24 |
| No change, one node | 25 | 23 to 24 | 1.15 | 1.11 to 1.15 |

Both help. `taskset` on all nodes did not rescue the full rate, since the weakest VM could serve only 20,000 of its 31,250 reads a second. The two growths used it.
It is [advice for operators](../../docs/operating.md), because the node cannot know what else its machine's cores are for.

**A long view is read in windows** (`engine/window.go`). It gathers the keys of 4 MiB of pairs, and then eight goroutines fetch the missing values, each from one file at a time and in ascending order. So readahead
sees the same runs as before, and the number of reads is the same. Parallel scans of neighbouring spans would have cut those runs up. `BenchmarkColdView` reads 64 MB from 200 files; these are MB/s in three runs on a busy machine:

| A read takes | Neighbours in one file | One by one | In windows |
|---|---|---|---|
| 1 ms | 60 | 27, 25, 26 | **122, 98, 98** |
| 1 ms | 1 | 26, 23, 23 | **45, 41, 42** |
| No time | 60 | 598, 497, 494 | 507, 329, 349 |
| No time | 1 | 372, 274, 262 | 259, 173, 185 |

Windows lose up to a third when the files are in memory, since each value is found twice. So a view fetches its first MiB of values one by one, as before, and a range of `grow` ends sooner than that.
Neither `grow` nor `flood` was run again.

**Refusals share sends.** A node whose queue of reads was full sent each refusal by itself, which was 6 and 8% of its CPU in two profiles, just when it had none to spare. Refusals now wait up to 0.5 ms for company,
as answers from the disk do. In five profiles of the same overload they then took at most 0.6%.

**Tried and dropped:** 124 shards in Pebble's block cache, not 32. Readers waited 3 to 5 s in each second for its read locks, against 9 to 11 on the other nodes, but we could see no more reads served. Pebble has no option for it either.

## What bounds slow reads
**The bound is CPU, and it is not removed.** One node without replicas ran on a quiet cloud VM of 8 cores, with slow reads. It had what a node of `deep` leads: 4.3 GB and 31,250 reads a second.
It also led 16,000 writes a second ([the record](../measurements/results/flood-trials.json)). It held that rate with no refusal, on 4.5 to 5.1 cores, and made 15,000 reads of the disk a second. The median second's read p99 was 7 to 18 ms in each stretch of 10 s.

| Part of the node's CPU, in a profile of 3 s | Share |
|---|---|
| Clients' reads that miss the caches | 62% |
| Of the whole: `pread`, with the page cache and the device's queue | 17% |
| Finding keys in the memtables and tables | 22% |
| The added delay's own system call | 4% |
| Go's scheduler | 7% |
| The event loop | 6% |

Four settings then took turns, for 2 s at a time and 8 s each. None saved CPU, and their latencies are too few to tell apart.

| Setting | Cores | Mean read in the node, ms | Read p99 in the median second, ms |
|---|---|---|---|
| As it is, with 41 processors | 4.87 | 2.0 | 14.6 |
| 25 processors | 4.90 | 1.9 | 15.0 |
| 81 processors | 4.98 | 1.6 | 15.8 |
| Gets use an iterator, and [leave values out of the block cache](../measurements/flood.md#a-cheaper-sender) | 4.95 | 1.4 | 11.8 |

So the processors are not the bound. Nor were the 64 readers, since no queue built up before them. A node needs about five real cores, and a VM whose host
takes two fifths of its eight has fewer.

**Past that bound the load does not degrade gently.** We confined the node to three cores. Within 10 s the load generator, on five cores, was using over four of them, largely to grow the stacks of its
retries' goroutines. The node then used half of its three cores, and next to nothing was answered in the second in which it was due. That was still so 15 s after the node had its cores back.
This build was from before [admission control bounded the work that a late node brings on itself](admission.md). It probably explains why the earlier runs missed by so far, and not narrowly.

## What is left
- **A get that misses costs about 100 µs of CPU** with slow reads, and such gets are over half of a node's work. No one part stands out: the system calls are two fifths, and finding the key is another two.
  We have not tried reading through io_uring, with which a goroutine could wait without holding a thread.
- **The pace should heed the queue of clients' reads.**
- **Shedding leaders from a node that is merely busier** ([slow-nodes](slow-nodes.md)) gives the others more load on cold caches. It began the refusals in several of the runs above.
- **A bulk load can outrun compaction on a small node.** With `--memory 800MiB`, one compaction of the whole store let level 0 reach its limit, and the node then needed snapshots.
- **In `grow`,** at a quarter of its size on a busy machine, a request cost 40.5 and 36.0 µs before these changes (`5477b2b`), and 43.4 and 35.8 µs with them. Latency was too noisy there to compare.
