# The reference case on 4 cores, after the work on speed

## The question
On twelve machines, [a node now takes a tenth less CPU](quarter-in-both-layouts.md), and its growth fails no request. Twelve have neither the worst hosts of eighty, nor clients that spread their requests over as many nodes, which the longer turns and beats are for.

**Does the growth at full size now fit machines of 4 cores, and where does its time go?**

## The moves failed no request, and the run still misses its target
[One run](../../docs/results/full-3ce4e849.json) of `3ce4e849`, seed 709, with default settings, `--memory 8GiB` and 16 load machines, of which none was left out. It took 119 core-hours. No answer was wrong, and each load read all its data back.
The floor ran for 60 s with a linger of 2 ms, which beat 4 in short runs, and a scatter of 6.

**The hosts were quiet:** they took 0.02 cores of an old node, and 0.2 in [the runs on 6 cores](full-on-six-cores.md), whose floors were 28 to 49 ms. The earlier code was not run on these machines. So this run does not say how much of the gain is the code's.
On twelve such machines [a tenth of a node's CPU is](quarter-in-both-layouts.md#three-builds-on-the-same-machines).

| | Target | Measured | `88259ad7`, on busier hosts |
|---|---|---|---|
| Failed requests | 0 | **50,530,** all in the load's first 9 s. None in the 362 s after | 37 million |
| Write p99 before; during, ms | | 60; 76 | Over 10,000 during |
| During ÷ before | 1.5 | 1.27 | |
| During ÷ the floor's 13.2 ms | 2 | **5.8** | Over 170 |
| A node's cores before the join | 1.2 | **1.30.** The median took 1.23, and the worst 1.87 | 1.9, on twelve |
| The moves ÷ their limit | 2 | **2.1** | 184 s, which is 4 |
| The longest stall, s | 2 | **2.5** | |
| Until it stays even, s | 240 | **Not in 270.** It was first even after 118 | Never |
| Old nodes were elected, in the moves | 20,000 | 8,609 | |

`verify` did not run, since `watch` starts it only once the cluster has stayed even. The load ended 3 s before `watch` gave up, which the report calls a problem.

## Where the time goes
The limit for the moves is 6.9 GB into each new node, at the 150 MB/s that one stream has carried.

| | Measured | The limit |
|---|---|---|
| The moves | 96 s. Nine tenths took 71 s | 46 s |
| Half of the new nodes; 90%; the last, have half of their bytes | 37; 40; 44 s | 23 s |
| They have 97% | 72; 77; 86 s | 45 s |
| A write before the join: typical; slowest 1%, ms | 11.4; 60 | The floor: 7.5; 13.2 |
| A write, until nine tenths had moved | 14.7; 76 | The same |
| A read before; in the moves | 5.2; 31, and 6.7; 53 | 4.2; 9.1 |

| Mean of 4 cores, until nine tenths had moved | The node | Network and kernel | Stolen | Idle, or waiting for the disk | A sync is under way | Snapshots, MB/s |
|---|---|---|---|---|---|---|
| Old, before the join | 1.30 | 1.14 | 0.02 | 1.32 | 61% | |
| Old | 1.23 | 1.15 | 0.02 | 1.51 | 72% | 39 out |
| New | 1.36 | 1.41 | 0.10 | 1.09 | 68% | 88 in, 29 out |

| Share of a node's CPU, in profiles of 20 s | Six old, before | The same, in the moves | Four new |
|---|---|---|---|
| The loops | 35% | 32% | 23% |
| Clients' connections, with reads from memory | 17 | 14 | 7 |
| Pebble's flushes and compactions | 16 | 12 | 1 |
| Committing to Pebble | 11 | 9 | 4 |
| The pools of readers | 5 | 4 | 3 |
| Go's scheduler; its collector | 5; 1 | 6; 1 | 5; 0 |
| Warming | 3 | 5 | 2 |
| Under `kv/snapshot` | 0 | 8 | 24 |
| System calls, within any of these or elsewhere | 19 | 18 | 43 |

**The moves now go at their set pace,** and their tail is short: 9 s from 90% of the nodes to the last. That one's host took 0.2 cores, and the three before it kept to the steady pace of 80 MB/s.
The pace is what keeps them from the limit. A faster one [raised write p99](../decisions/what-a-snapshot-waits-for.md) by a third on twelve machines.

## What stands in the way
**The mean machine has 1.3 cores idle, and the slowest have none to use.** The same load took from 0.97 to 1.87 cores, by the machine. The misses come from a few at the top of that span.

| Miss | The measurement |
|---|---|
| **Failed requests** | The hot range's leader was the slowest machine of all. As the load rose to its full rate that node was sent 28,000 writes a second, took 1.9 cores, and answered up to 640 ms late. The failures began then, the first was a write to that range, and they ended as it shed leaders. It shed 3 to 36 a second meanwhile, and served the hot range for 12 s more |
| **Write p99** | In the minute before the join, the median node's own write p99 was 10 ms. Seven had 22 to 39, four of them among the five that took most CPU, and three had been relieved already. A seventh of the nodes is far more than 1% of the writes |
| **The join** | For 8 s, write p99 was 158 to 1,180 ms. Four machines, three of them among those seven, went from under 50 ms late to between 185 and 790, one after another, and were relieved. We infer that the first snapshots and each other's leaders tipped them. The median second of the moves had 46 ms, and before them 49 |
| **Staying even** | Ten nodes were called slow, 22 times in all. Each is relieved, gets prompt, is given its leaders back, and is late again. One to four were marked at any time |

A tenth less CPU did not end this: on twelve machines the busiest node took as much after the work as before.
**What we would try next is placement, and not CPU:** weights that follow each machine's measured cost for a request, and hold; a hot range that leaves a late node first; and no snapshots from a late leader. None was tried.
A slow machine also applies every write of its 4,375 replicas, leader or not, so it may need fewer of those too.

What is left of a node's CPU is flat. [Frames and a flat table](../decisions/cold-replicas.md) would save an estimated 2 to 3 µs of the loops' 45 for a write, and were not built. [Shelves](../decisions/the-default-layout.md) stay behind their switch.
