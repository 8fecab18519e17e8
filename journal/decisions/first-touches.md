# The rough first half minute of load

**The problem.** In the [full runs](../measurements/full-size.md) write p99 jumped to hundreds of milliseconds 15 to 25 s after the load began, on many nodes at once.

**Method.** Three nodes on VMs of 6 cores and 24 GB, each with a full node's 4,375 replicas, 11 GB and rates, and one load machine. The load could be paused,
so that the nodes went idle and gave back their heap. The hosts took up to a core from some nodes, so only large differences count.

## The cause
It showed at once. From the first second a node takes 55,000 page faults a second: its 3.5 GB of [headroom for garbage](heap.md), at 200 MB/s. **The rate
stays the same, but after 13 s each costs five times as much.** On one node, at `a4abce5`:

| Seconds of load | Faults a second | Of a core in faults, by `perf` | Loop busy | Mean write, ms |
|---|---|---|---|---|
| 4 to 7 | 60,000 | 19% (3 µs each) | 0.66 | 6 |
| 16 to 18 | 55,000 | 86% (15 µs each) | 0.94 | 12 to 49, and 177 just before |
| 31 to 33, with the heap full-grown | 9,000 | 17% | 0.55 | 5 |

The added time is where the kernel clears the new page. These VMs hand their large free blocks back to the host. So the kernel first gives out scraps that are still
backed, and then pages that the host must find again; that last step is inferred, as we cannot see the host. Every node has the same past and the same rate, so all get
there together. It ends with the first collection, when the heap stops growing. The second run on the same machines had it too.

*Wrong guesses:*
- **The collection itself,** which comes just as the trouble ends. It marks for 30 to 40 ms, and the runtime releases nothing under the limit.
- **Reclaim of the page cache:** none was scanned then. **Load splits:** the median node's leaders rose because nodes that were behind gave theirs up.
- **That a page is dear only the first time that a VM touches it.** It is dear again after being free for a while.

## Two designs
1. **Touch the headroom in the background** (`f7fc5f3`, removed in `89b8fc3`): reserve it, touch it for a quarter of the time, and let garbage have only what is done.
2. **Keep less:** at most 1 GiB, so a collection every 5.5 s and not every 20.

In turns, all nodes alike. Each figure is the middle one of the three nodes' own write latency, in ms, over the first 26 or 30 s:

| | 3.5 GB, as it was | Background | 1 GiB |
|---|---|---|---|
| Two rounds: p90 | 170, 11 | 21, 12 | 11, 8 |
| p99 | 343, 25 | 53, 27 | 25, 12 |
| Three more, with 4.5 GB freed just before each: p90 | 13, 13, 43 | | 10, 9, 9 |
| p99 | 30, 28, 183 | | 30, 36, 18 |
| The worst node's p99, in all five | 365, 112, 59, 106, 330 | 81, 36 | 41, 24, 49, 46, 118 |

**The cap stays.** It did no worse than the background, in one line against a hundred, and leaves 2.4 GB to the page cache. The other also touched gigabytes after
any short burst, such as starting up. The comparison of those two is weak: in its rounds, two nodes were still compacting and had kept their heap.

So the pile-up, which came in two rounds of five, did not come with the cap, and the middle node's p90 was lower in all five. Its p99 was not in two. Shorter spikes remain at
flushes and compactions, whose page cache is fresh memory too (up to half a core). At the client these differences were mostly hidden by pauses of 200 ms, every
few seconds, in which the nodes waited for input; they were not traced. **It has not been run at full size,** and what more collections cost a long run was not measured apart.
With `--memory` of 4 GiB or less, as in `grow`, the limit already kept garbage to about this.

## Compaction in "before": a wave, and not cured
The 100 to 140 MB/s of seed 3 was not steady. It lasted from 60 to 220 s, and then fell to 18. Each flush adds a file of values that a table may refer to, and at
[100](values.md) the values are copied afresh. The preload is 96 flushes, so every table of every node gets there soon after the load begins.

The same 330 s, with one rule on each node:

| Values are copied | Compacted in the worst 15 s, MB/s | On average | In the last 2 minutes | Most on disk, GB |
|---|---|---|---|---|
| At 100 files | 154 | 54 | 18 | 15.9 |
| At 100 while compactions write under twice what flushes do, or else at 200 | 111 | 63 | 53 | 15.9 |
| The same, under once | 84 | 47 | 56 | 16.0 |

Putting it off only spreads the work, as files of values must then be rewritten for their dead bytes, and it left up to twice as many files. That would move cost from "before"
into the moves. Nor did it help to measure compaction's debt against the store's size, so that bursts are slower: in three pairs of 40 s, latency followed the hosts and not the rule.
Both were a few lines behind a switch, and were not committed.

## One loop against [several cores](cores.md), on the same rig
`a4abce5` against the shared turns with the cap above, in the order new, old, old, new; 23 s each. Those marked * came a minute after a restart. Nodes are given as least to most.

| | Old* | Old | New | New* |
|---|---|---|---|---|
| **The full run's rates:** loop busy | 0.67–0.83 | 0.64–0.84 | 0.38–0.70 | 0.42–0.76 |
| Cores | 3.1–3.8 | 2.7–3.4 | 2.0–3.1 | 2.7–3.5 |
| Client's write p50; the median second's p99, ms | 42; 124 | 29; 107 | 15; 37 | 24; 77 |
| **1.4 times those:** loop busy | 0.71–0.92 | 0.71–0.94 | 0.39–0.76 | 0.51–0.86 |
| Mean write at the nodes, ms | 67–165 | 50–105 | 12–26 | 37–87 |
| Client's write p50, ms; failed requests | 1,884; 132,380 | 3,031; 227,982 | 129; 107,361 | 1,212; 56,714 |

Neither holds the higher rate. Clients there waited seconds while nodes measured tens of milliseconds, so the queue is in front of the node, perhaps because all of a node's
requests come by one connection here. The same happened at the ordinary rate, for up to three minutes, both times that the new build took it soon after a restart,
with cold caches. The old one was not tried so, and it was not traced.
