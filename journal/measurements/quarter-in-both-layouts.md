# `quarter` with 45 GB, before and after the work on speed

## The question
[At full size](full-on-six-cores.md) a node takes 2.1 cores, and its loops wait for something that a profile of CPU cannot show. One machine has neither the dear packets nor the dear cache misses of a cloud VM.

**On machines of 4 cores, where does a node's CPU go, in the kernel too, what do its loops and moves wait for, and which layout does better?**

The smallest cluster with the reference case's data, load and peers for each node is 12 → 20, with four load machines. Both layouts run on the same machines.

## Before: `c0f38f00`
[One run](../../docs/results/quarter-45gb-c0f38f00.json), seed 701, with default settings and `--memory 8GiB`. No request failed or was refused, no answer was wrong, and all data was read back.
**The hosts were unusually quiet:** they took 0.01 cores of an old node, and the floor's write p99 was 9.9 ms, where earlier runs had 16 to 48. The floor ran for 20 s, with a linger of 2 ms and a scatter of 2.
So the same code takes 1.25 cores here and 2.1 at full size on other hosts, and only runs on the same machines can be compared.

| | Measured | The limit |
|---|---|---|
| The moves: 7.3 GB into each new node | 103 s, **2.1 times the limit.** Nine tenths took 76 s | 49 s, at 150 MB/s |
| Half of the new nodes; 90%; the last, have half of their bytes | 44; 56; 56 s | 24 s |
| They have 97% | 85; 100; 100 s | 47 s |
| A write before the join: typical; slowest 1%, ms | 7.4; **36.6** | The floor: 6.6; 9.9 |
| A write, until nine tenths had moved | 8.0; **29.7** | The same |
| A read before; in the moves | 2.5; 16.1, and 2.9; 15.0 | 3.7; 5.8 |

| Mean of 4 cores, until nine tenths had moved | The node | Network and kernel | Stolen | Idle, or waiting for the disk | A sync is under way | Snapshots, MB/s |
|---|---|---|---|---|---|---|
| Old, before the join | 1.25 | 1.20 | 0.01 | 1.42 | 58% | |
| Old | 1.23 | 1.24 | 0.02 | 1.42 | 60% | 39 out |
| New | 1.48 | 1.29 | 0.07 | 1.08 | 56% | 84 in, 24 out |

Before the join the loops took 38% of a node's CPU, clients' connections 16, Pebble's flushes and compactions 14, committing 9, warming 6, the scheduler 5 and the pools of readers 4.

- **The median is at the floor, and the tail is the gap,** before any move too. One of the twelve machines was slower, took 1.55 cores, and had 21 of the 22 worst spells of two seconds. A twelfth of the writes is far more than 1%.
- **A new node's system calls are first touches of memory.** `perf` put 22% of its whole machine in the kernel's clearing of pages, which the host must first supply: half for the page cache beneath snapshots' files, and half for the heap and caches.
- **The last new nodes** were those whose hosts took 0.1 to 0.2 cores.
- The machines' tunnels send about 100,000 segments a second for a node, whatever it does with its own packets. So most of their cost follows bytes, and the floor pays it too.

### Two preloads failed
Neither led to a run, and both count as runs that were started.

| | What was seen |
|---|---|
| On shelves, on the same machines, seed 702 | Three nodes fell 500 ms behind in the first seconds. After 70 s all four loaders had a write refused for 10 s, and gave up. The other nodes took less CPU than on Pebble, which had loaded in 150 s. So the cause may be two slow hosts, and not the layout |
| On Pebble, on other machines, with 16 loaders in place of 4, seed 703 | One node's storage fell behind, and all loaders gave up likewise. With 4 at a time the same machines loaded in 140 s |

In both, one overloaded node left some write without a turn for 10 s. That is [a fault of admission](../../docs/limits.md#overload), and is open.

## Three builds on the same machines
Twelve other machines took each build in turn, once, from empty directories. Their floor was the same: 6.6 and 9.9 ms. These are the second minute of steady load, with no moves, and latencies are those of the median second. No request failed.

| | `c0f38f00` | `8bedc8d5` | `d6900d68` |
|---|---|---|---|
| What it adds | | [Cheaper loops](../decisions/cold-replicas.md), [fewer compactions](../decisions/fewer-compactions.md), [led rows stay](../decisions/led-rows-stay.md), [spare processors](../decisions/spare-processors.md) | [Longer beats and turns](../decisions/longer-beats.md) |
| Order of the runs | Second | First | Third |
| **A node's cores;** the busiest's | **1.35;** 1.59 | 1.30; 1.66 | **1.21;** 1.69 |
| Its machine's idle cores | 1.36 | 1.31 | 1.55 |
| Write p50; **p99,** ms | 9.4; **33.5** | 8.3; 28.8 | 9.3; **28.1** |
| Read p50; p99, ms | 3.1; 17.6 | 2.9; 14.9 | 2.8; 12.1 |
| Syncs a second | 718 | 802 | 621 |
| CPU seconds in six profiles of 20 s: the loops; compactions | 60; 20 | 49; 15 | 47; 13 |

So a node takes a tenth less, and p99 is a sixth lower. That is one run of each, and the hosts drift. **The busiest node gained nothing.** We infer that a slow machine is given leaders until it is late again, and so stays at its edge.
*Wrong guess:* that a fifth off the loops and a third off compactions would add up to far more. They were 40% and 13% of a node, and the scheduler and the pools of readers took a little more than before.

`8bedc8d5` then [grew to 20](../../docs/results/quarter-45gb-8bedc8d5.json), seed 706, and failed no request. Nine tenths moved in 58 s, against 76, but all of them only in 96, and write p99 went from 40 to 46 ms.
So [the pace was capped](../decisions/what-a-snapshot-waits-for.md). It did not stay even in the 160 s that the load went on: three nodes were relieved and given leaders by turns.

Two more runs, without moves, tried settings of the beat by turns, with 16 clients. They failed no request, and [their entry](../decisions/longer-beats.md) has the figures. All runs of this entry took 102 core-hours.
