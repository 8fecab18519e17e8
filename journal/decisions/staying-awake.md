# The cost of being awake

## The problem
`grow` took [1.23 times the CPU of release 0.2.0](../measurements/loops-beside-0.2.0.md), and nobody had a profile. The target is 0.85. **It came to 0.98:** 31.6 µs a request, against 32.3.

## Method
Two runs of `grow` at full size with `--load-cores 0`, each on a fresh cloud VM of 32 cores with Linux 6.18 that ran nothing else, after a run of 0.2.0. All processes changed a setting each second, in a shuffled order.
`fd53fa95` and `3d818291` have the switches. A figure is the median of one setting's 5 to 12 seconds. **Flushes come in bursts, so CPU is good only to about 3 µs,** and p99 to about a fifth.
The hosts withheld 39 and 22 s of CPU from the first pair, and 15 and 23 from the second. Both runs of 0.2.0 were stopped early, and give only CPU. The VMs ran for 9 and 12 minutes.

## Where it went
Microseconds for a request on six nodes at rest, from 4 s of `perf`. The first two columns followed each thread, which overstates the cost of a switch. The third sampled the cores.

| | 0.2.0 | `fd53fa95` | `3d818291` | A floor, by reasoning |
|---|---|---|---|---|
| Go's scheduler, and the loop's waits | 4.7 | **7.1** | 2.5 | 0.6 |
| Interrupts | 2.0 | 1.5 | 1.4 | |
| The log | 3.6 | 4.2 | 3.5 | 0.9 |
| Sockets, with replies | 4.4 | **5.6** | 5.4 | 1.5 |
| Encoding and decoding peers' messages | 1.5 | 1.9 | 1.8 | 0.4 |
| Raft, replicas and the store | 7.3 | 5.3 | 4.8 | 0.8 |
| Applying | 1.7 | 1.8 | 1.5 | 0.5 |
| The committer | 2.0 | 1.6 | 1.5 | 0.6 |
| Flushes and compactions, which vary with the moment | 7.5 | 2.7 | 3.1 | 0.6 |
| Reads, and admitting requests | 3.4 | 3.5 | 3.5 | 1.2 |
| The rest | 1.9 | 0.3 | 0.9 | 0.1 |

So the steady path had saved 2, and a spare loop and more sends had spent twice that. What is left is flat: no function of Drover's own has over 1%.

## The first run: each setting alone
Times are in ms. Sleeps of threads and writes to the disk are in thousands a second, for all nodes.

| | Six nodes: CPU | Sleeps | Disk | Write p50; p99 | Ten nodes: CPU | Sleeps | Disk | Write p50; p99 |
|---|---|---|---|---|---|---|---|---|
| `fd53fa95` | 39.7 | 69 | 18.5 | 3.31; 6.8 | 63.8 | 103 | 22.3 | 5.86; 10.7 |
| The runtime is told of the loop's wait, as it was before | 40.5 | 70 | 18.3 | 3.33; 6.8 | 63.5 | 109 | 22.8 | 5.76; 11.2 |
| **No spare loop** | 39.9 | **58** | 18.3 | 3.44; 7.8 | **48.7** | **74** | 22.3 | 4.74; 11.6 |
| **No page of parity** | 34.7 | 67 | **13.5** | 3.09; 6.2 | 57.3 | 109 | 21.2 | **3.63; 8.6** |
| A round every 350 µs, not 200 | 36.3 | 72 | 18.0 | 3.45; 6.6 | 62.9 | 110 | 21.8 | 6.11; 12.9 |
| Every 600 | 36.8 | 70 | 17.3 | 3.78; 7.4 | 57.7 | 111 | 20.0 | 7.33; 12.9 |
| Syncs 400 µs apart, not 900 | 38.4 | 73 | 22.2 | 3.18; 6.9 | 57.4 | 108 | 21.5 | 6.11; 12.4 |
| 1,500 apart | 35.0 | 64 | 13.5 | 3.45; 6.5 | 60.3 | 110 | 21.8 | 5.86; 11.1 |
| The kernel's usual time slices | 38.2 | 69 | 18.1 | 3.17; 7.1 | 60.0 | 110 | 24.7 | 4.71; 10.0 |
| Every goroutine that a socket wakes calls another thread to watch the sockets | 44.1 | 82 | 18.5 | 3.36; 7.8 | 59.3 | 115 | 23.3 | 4.77; 10.8 |
| Four processors, not seven | 37.8 | 65 | 18.6 | 3.19; 7.4 | 58.3 | 101 | 22.8 | 5.63; 13.0 |

**With ten nodes the disk is full,** at about 22,000 requests a second.

## What was changed
1. **No spare loop keeps watch.** One looked every 125 to 500 µs, for 20 ms after any long round. Whoever submits a write, and each loop between its steps, calls one instead once no round has begun for 1 ms.
   The cost: on a node that gets no client's write, nobody takes over from a loop that loses its core.
2. **[A large frame carries its own parity](one-sync.md),** and is a single request of the ring.
3. **Storage ends its time slices on time.** Linux 6.18 ends a slice only at a tick, every 4 ms, and read p99 sat just under that. It also looks whenever a thread asks for its own CPU time, so long loops do: `cores.Share`.
4. **The loop keeps its processor while it waits.** The runtime's monitor took it away every 10 ms, and then woke fifty times. That was a quarter of all switches on four crowded cores, but **gained nothing that shows above.**
   A loop that the runtime's poller had woken also left nobody to watch clients' sockets, for up to 10 ms. That is the likely cause of the lone caller's tail, below.
5. **The loop rests by how fast input comes.** Where a send takes 20 µs, a lone caller's rounds had passed for busy ones. At 2,000 writes a second CPU did not change. The lone caller's gain was lost in noise.
6. **The journal of records is folded only once that pays.** Under `peak` with 8,000 ranges a fold was half of the committer's work in one profile, with 140,000 records for 8 MB. The next had 102,000 for 34 MB. It can take 24 MB more of the heap.

## The second run: with those changes
| | Six nodes: CPU | Write p50; p99 | Read p99 | Moves: write p50; p99 | Read p99 | Ten nodes: CPU | Write p50; p99 | Read p99 |
|---|---|---|---|---|---|---|---|---|
| `3d818291` | 30.3 | 2.93; 5.3 | 2.8 | 5.25; 16.0 | 5.3 | 45.2 | 3.26; 8.2 | 3.6 |
| Without the third | 33.3 | 3.02; 6.6 | **3.8** | 5.06; 13.3 | 5.9 | 47.8 | 3.36; 7.5 | **4.5** |
| `sched_yield` in its place | 33.4 | 2.98; 6.1 | 2.7 | 4.74; 10.6 | 4.1 | 48.3 | 3.62; 6.7 | 3.4 |
| A spare loop after 500 µs | 33.6 | 2.93; 5.4 | 2.7 | | | 50.7 | 3.52; 7.2 | 4.0 |
| Syncs 1.4 ms apart | 31.0 | 3.17; 5.5 | 2.6 | 4.61; **10.0** | 4.8 | 46.2 | 3.25; 7.0 | 3.1 |
| A round every 400 µs | 30.8 | 3.18; 6.1 | 2.7 | | | 45.6 | 3.79; 9.8 | 4.4 |
| The client sends half as often | 31.6 | 3.18; 5.9 | 3.0 | | | 43.6 | 3.14; 7.6 | 4.6 |
| The last three together | **26.2** | 3.62; 6.2 | 3.1 | 5.02; 14.5 | 5.3 | 44.7 | 3.77; 10.1 | 4.5 |

- **The last row meets the target for CPU, at 0.81, and was not kept.** It pays with a quarter more of the median write and a third more of the median read.
- **Syncs 1.4 ms apart look better wherever the disk is short of requests.** A rule that allows that only after slow syncs was written, and held back: with it seed 1 of the simulator's growth fails, as the hot range saturates a weak node.
  One seed in 16 fails both with and without it.
- A yield may be a little better for p99. But it gives up storage's fair share, which matters on a machine with no idle core, and that was not tried.
- **These are median seconds. The pooled write p99 was 65 ms during the moves, and 20 after them,** while that of reads was 5.8 and 3.8. The first run had 48 after them. The cause was not found here.

`peak --short --ranges 8000` ran once for each build on the second VM, with 8 processors a node. A lone caller had 0.83 and 1.59 ms, against 0.2.0's 1.14 and 2.06. The most writes a second were 286,000 against 142,000.
The committer is probably the limit there: it is one goroutine, with a fifth of the CPU in a profile, and a node used five cores.

## Small loads, and Valkey
These are from four cores of a crowded machine, with data in memory unless it says otherwise. Each figure is one run of a few seconds, and that machine's speed varied threefold.

| | 0.2.0 | Before | After | Durable Valkey |
|---|---|---|---|---|
| A lone caller on 18 nodes: p50, ms | 1.22, 1.19 | 1.30 | 0.80, 0.99 | |
| Its p99 | 13.1, 14.0 | 11.1 | **3.3, 3.4** | |
| On three nodes: p50; p99, before the fifth change | | | 0.49; 0.85 | 0.35; 0.57 |
| The same on the disk | | | 0.87; 3.8 | 1.09; 3.1 |
| In memory, with that change, twice | | | 0.71; 3.9 and 0.47; 2.0 | 0.54; 3.0 and 0.52; 1.8 |
| 420 writes a second: the nodes' cores | | 0.73 | 0.63 | |
| 4,096 callers on 8,000 ranges: µs a write | | | 65 | 12.4 |
| On 3 ranges | | | 40 | 12.5 |

**The comparison of CPU is fair in durability, but not in work.** Both keep three copies, and sync two before they answer. But Valkey has three streams, in which hundreds of writes share one wait, and on 8,000 ranges nearly each write is an entry of its own.
The last row is the like case, and still three times Valkey's. Drover also keeps its data in order on the disk, and remembers each write for its retries.

## Ways to sync
One frame of 24 KB through io_uring, in turns, twice, on a busy machine with Linux 7.3. Direct I/O leaves a part of its work to a worker of the kernel, which is not counted.

| | CPU, µs | Sleeps | Of the loop | Median, µs |
|---|---|---|---|---|
| The frame, parity, and a sync | 137, 132 | 5.2 | 2.7 | 240, 235 |
| A balanced frame, and a sync | 114, 111 | 4.4 | 2.0 | 207, 206 |
| **That as one durable write** | 102, 99 | 3.7 | 1.0 | 193, 196 |
| With direct I/O | 96, 95 | 2.4 | 1.1 | 898, 1,392 |
| That, submitted by the loop itself | 80, 80 | 1.3 | 1.1 | 482, 767 |

## What failed
- **A random number in Pebble's comparer,** to share the core now and then, took 6% of `peak`. An insertion makes about a hundred comparisons. The keys' addresses decide instead.
- **Blocks of 4 KB** took 7 and 16% off `BenchmarkWriteBehind`, since Pebble hands each block to another goroutine. That is 2% of a node, and [every miss would read more](deep.md). Not kept.
- We expected the runtime's monitor to be the regression, from a profile on four cores. On 32 it was 0.1 µs.
