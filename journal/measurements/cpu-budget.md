# Winning back the CPU

**The problem.** On the machine that `grow` is judged on, a request had come to cost the nodes 41 µs at `e70ef89`, where it had cost 34 at `7da2abb`. The limit is half of
`054a3ef`'s 68. Write p99 during the moves was 0.61 of that commit's, where the limit is 0.6.

**We did not find all of the 7 µs, and that machine was not available for this work.** One cause was found and removed. Further gains traded the median write for CPU, and were not kept.

## Method
A temporary build changed its settings every second, in all nodes at once and in a shuffled order. A figure is the median of one setting's 11 to 25 seconds.
Most runs had 3 or 4 nodes on a cloud VM of 8 cores, whose host often took its cores. Three had `grow`'s six nodes and rates with 0.6 or 0.7 GB, on a VM of 32 cores that had much other work.
The noise in CPU is about 3%. Two sets of runs were overloaded, and say nothing about latency: see [the end](#runs-that-were-overloaded).

## Where it had gone
| Suspect | Found |
|---|---|
| **The [gap between syncs](../decisions/group-commit.md#the-gap-between-syncs)** | The loop waited for the disk only during a sync, so in the gap every message started a round. A node made 4,500 to 5,300 rounds a second, and 2,500 to 2,800 with no gap. That undid most of the gap's saving |
| The probes that find slow nodes | Without them, three runs used 3%, 1% and 1% less CPU, and a fourth no less. They stay |
| Flushes and compactions, which now have blocks of 2 KB | 1.2% of a node more, in the profiles of five pairs of runs |
| Admission, the checks of invariants, the scrub, warming, the collector's marking | Each takes at most 0.5% of a node |
| One arena for glibc, spare processors, sampling for splits | They did not show in the profiles. We did not switch them off |

Those five pairs had a full node's 2.5 GB. With the first cause removed, the new build used 33.7, 31.9, 33.2, 33.4 and 32.5 µs, and `7da2abb` 33.2, 32.9, 33.0, 32.1 and 31.4.

## Fewer rounds and syncs
Each row adds to the one above. These are the medians of five VMs, each with 3 nodes growing to 5. Times are in ms.

| | CPU, µs | Rounds a second | Write p50 | Write p99 before | Write p99 during |
|---|---|---|---|---|---|
| As it was | 44.6 | 4,250 | 1.95 | 6.4 | 13.6 |
| **The loop waits for the disk alone in the gap too, and the key index is searched less** (kept) | 42.1 | 2,200 | 2.44 | 5.8 | 13.1 |
| The gap is up to 1.5 ms, not 0.9 | 40.0 | 2,040 | 2.59 | 5.2 | 13.6 |
| The wait is up to 750 µs, not 500 (`7004b5b`) | 38.9 | 1,750 | 3.04 | 7.6 | 13.8 |

In a second set of five runs, the last row's p99 was 0.78 to 1.34 times the second row's before the moves, and 0.75 to 1.26 times during them. So we see no change in the tail.
On 32 cores the first and last rows gave 25.8 and 22.8 µs. The wait also sets how much work makes a round use another thread: half of it.

**The price is the median write, which is 0.8 to 1.1 ms slower on a busy node with a fast disk.** Callers who wait for their answers lose throughput in proportion, unless they are very few or very many:

| Callers | Thousands of writes a second at `c5e71fe`, two runs | At `7004b5b`, on the same VM |
|---|---|---|
| 1 | 1.7, 1.3 | 1.0, 1.3 |
| 16 | 13.8, 8.4 | 6.2, 7.1 |
| 64 | 22.9, 26.6 | 13.9, 14.0 |
| 256 | 44.7, 40.2 | 28.1, 26.3 |
| 1,024 | 70.5, 73.9 | 60.2, 35.3 |
| 4,096 | 123, 136 | 88, 63 |

That VM's speed varied twofold. So we ran the last two rows six more times on two VMs, with one build and the old or the new settings. With 1,024 callers the old made 46 to 95 and the new 33 to 85, with medians of
58 and 56. With 4,096 the medians were 83 and 92. On 12 cores of the larger VM, 1,024 callers made 111 and 119 with the old, and 121 and 112 with the new. **So 16 to 256 callers lose about 40%,** and we could not show a loss with more.

We looked for a rule that spares them, and found none: to a node, 16 such callers look just like `grow`'s load.

**So we took the last two rows out again.** They were two constants fitted to one benchmark's CPU limit, which they would probably still have missed. They did nothing for write p99,
and most applications are callers who wait. The second row stays, and probably accounts for about half of the loss above; we did not measure that apart.

## Short time slices
[An earlier trial](../decisions/group-commit.md#waiting-for-a-core) had too few runs to show whether time slices of 100 µs help. Here each of six runs compared them twice, under the second and the last row above.

| Write p99 with short slices ÷ without | Median | All twelve |
|---|---|---|
| Before the moves | 0.86 | 0.72, 0.76, 0.79, 0.81, 0.81, 0.85, 0.86, 0.87, 0.92, 0.94, 0.98, 1.23 |
| During the moves | 0.93 | 0.70, 0.87, 0.88, 0.90, 0.90, 0.92, 0.95, 0.95, 0.95, 1.02, 1.10, 1.26 |

They cost about 1.5% more CPU, and **we kept them** (`node/timeslice_linux.go`). Unlike the idle class, they cannot starve a thread. They need Linux 6.12.

## The budget
Microseconds for a request, from `perf`, with 3 nodes on a VM of 8 cores. Each figure is the mean of three VMs. On two of them, the first run overlapped the end of another.

| | `c5e71fe` | `7004b5b` |
|---|---|---|
| Writing and syncing the log | 4.0 | 3.2 |
| Sending and receiving | 4.4 | 3.8 |
| Waiting and waking, with Go's scheduler | 5.1 | 4.5 |
| Raft, replica and store | 8.8 | 9.1 |
| Storage: committing, flushing, compacting, scans for size | 4.9 | 4.7 |
| Reads | 2.4 | 2.5 |
| The rest | 4.1 | 4.0 |
| **Total** | **33.8** | **32.0** |
| The benchmark's own figure, over a longer window | 35.8, 35.9, 36.1 | 34.2, 33.1, 31.3 |

Two pairs of whole runs with fewer reads gave 48.7 and 46.5 µs before, and 36.6 and 40.6 after. Their write p99 during the moves was 20.5 and 14.1 ms before, and 12.7 and 80.9 after. In the last of those,
the load generator was 17 ms late at p99. Expiry and other work also landed between the two commits.

## What we did not keep
| Idea | Result |
|---|---|
| Copying a busy node's resident memory into huge pages (`MADV_COLLAPSE`) | Two rough runs gave 4 to 6% less CPU. Built properly and run on half of the nodes of three more, it showed no clear gain. Each copy took 6 ms on these VMs, and stops page faults meanwhile |
| A client sends to each node every 750 or 1,000 µs, not 500 | From 3% less CPU to 2% more |
| Not writing the log's mark, to see what it costs | No gain that we could see |
| A wait of 1 ms | No gain over 750 µs |

**What is left** is flat. The next items are each 1 to 3% of a node: finding a key's place in the memtable, fresh pages for flushes, the scans for size, and putting recent writes in order for scans.

## Runs that were overloaded
Five runs with twice the writes overloaded their VMs of 8 cores. One refused 1,386 requests, while its host withheld a quarter of the cores or more. In these runs rounds follow each other with no wait,
and the settings saved only 0 to 8%. The judged machine is slower than our VM of 32 cores, so it may gain less than the table above shows.

One run on that VM at 1.3 times `grow`'s rates met a load average of 61. Its load generator fell 10 s behind, and 4.7 million requests failed. We discarded it.
