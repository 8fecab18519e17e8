# Beats on real machines

## The question
In [the last run of `quarter`](quarter-with-cheap-reads.md), a node sent five times the floor's packets, and a nearly idle node cost almost as much as a busy one. A busy node could make its rounds only on a beat, and a client could space its sends.

**On machines of 4 cores where packets cost CPU and hosts steal time, which beat and which spacing of clients' sends give the lowest write p99 and the least CPU?**

One machine cannot say, as its packets are nearly free. The smallest cluster that has the reference case's peers and load for each node is 12 → 20, with four load machines of 8 cores.

## The answer: a beat saves CPU, and this run cannot rank the p99s
Beats of 1, 2 and 4 ms save 5 to 18% of a node's cores, and up to 55% of its packets. They add 1 to 9 ms to the write p50. No setting's write p99 is clearly lower than that without a beat.

## Method
One run of `quarter` with the trial build `92cfd4ca`, before that was rebased onto changes to moves and elections, seed 502 and `--memory 8GiB`, on AMD EPYC. Nodes and clients changed their setting every 2 s by the wall clock, in the tables' order, so all six met the same hosts. A setting has four parts:

1. The beat, in µs. A busy node makes rounds only that often, and 0 is no beat.
2. 2 if the loop serves clients' connections itself.
3. 1 if there is no gap between syncs.
4. The ms between a client's sends to one node. With 0 they are half a round trip apart, within bounds.

**One of the four load machines is left out of the tables' latencies,** which we decided after the run. Its host took 3.7 to 4.6 of its 8 cores. It ran up to 5 s late, so its requests do not belong to the setting in which they were due.
It still sent most of its load: the nodes served 445,000 to 482,000 requests a second, of 475,000. Another load machine lost 2.1 cores, and is counted. Nodes lost 0.46 to 0.51 cores on average under every setting.

Cores and packets are means over the nodes, from the kernel's counts each second. Softirq is partly within the processes' time. Rounds and the loop's busy share, which is wall time, come from a line that a node logged each second.
A node with at most 500 writes a second logged none and had no beat, which was so in 3 to 9% of the nodes' seconds. The sampler and the profiles were those of the last run.

Latencies are in ms. The p50 and p99 are the median second's, and the bad p99 is the 90th percentile of the seconds' p99. The last two columns count only the second second of each slot. There, cores differ by 0.04 at most, and packets by 200.

## The 105 s before the join, on 12 nodes
| Setting | Seconds | Cores | Tunnel and softirq | Packets/s | Rounds/s | Loop busy | Write p50; p99; bad p99 | Read p50; p99; bad p99 | Second seconds: write | Second seconds: read |
|---|---|---|---|---|---|---|---|---|---|---|
| 0/0/0/0 | 18 | 1.46 | 0.58 | 8,900 | 916 | 90% | 22.6; 174; 545 | 7.6; 75; 169 | 23.0; 179; 545 | 7.8; 81; 169 |
| 1000/2/1/0 | 16 | 1.37 | 0.51 | 6,700 | 446 | 89% | 27.2; 154; 2228 | 12.8; 84; 1614 | 27.9; 140; 418 | 13.4; 89; 946 |
| 2000/2/1/0 | 17 | 1.32 | 0.47 | 5,600 | 314 | 84% | 26.0; 208; 676 | 12.2; 101; 328 | 26.0; 222; 676 | 12.0; 84; 163 |
| 2000/0/1/0 | 18 | 1.39 | 0.53 | 6,600 | 318 | 80% | 25.2; 170; 295 | 7.1; 79; 105 | 25.3; 181; 295 | 7.1; 86; 92 |
| 2000/2/1/4 | 18 | 1.33 | 0.46 | 5,500 | 320 | 83% | 27.1; 120; 1335 | 12.8; 65; 157 | 28.5; 118; 1335 | 12.8; 61; 157 |
| 4000/2/1/4 | 18 | 1.25 | 0.40 | 4,000 | 198 | 76% | 30.8; 179; 1270 | 13.6; 86; 137 | 30.7; 187; 403 | 13.6; 86; 137 |

## The 140 s until even, on 20 nodes
| Setting | Seconds | Cores | Tunnel and softirq | Packets/s | Rounds/s | Loop busy | Write p50; p99; bad p99 | Read p50; p99; bad p99 | Second seconds: write | Second seconds: read |
|---|---|---|---|---|---|---|---|---|---|---|
| 0/0/0/0 | 22 | 1.30 | 0.62 | 9,900 | 1653 | 78% | 20.9; 142; 270 | 8.7; 65; 139 | 20.6; 118; 315 | 8.8; 86; 132 |
| 1000/2/1/0 | 24 | 1.15 | 0.52 | 7,400 | 607 | 76% | 22.3; 170; 233 | 11.3; 90; 196 | 22.1; 168; 216 | 11.3; 90; 166 |
| 2000/2/1/0 | 24 | 1.13 | 0.49 | 6,300 | 371 | 70% | 25.1; 154; 241 | 11.6; 83; 133 | 24.5; 172; 241 | 11.3; 86; 226 |
| 2000/0/1/0 | 24 | 1.14 | 0.53 | 7,100 | 392 | 64% | 22.2; 124; 208 | 8.0; 68; 155 | 22.0; 111; 207 | 7.9; 56; 191 |
| 2000/2/1/4 | 24 | 1.11 | 0.48 | 6,100 | 394 | 67% | 23.1; 115; 234 | 12.4; 62; 228 | 23.5; 117; 350 | 12.2; 58; 272 |
| 4000/2/1/4 | 22 | 1.07 | 0.43 | 4,700 | 228 | 60% | 29.4; 148; 319 | 13.4; 80; 172 | 29.7; 142; 283 | 13.9; 73; 123 |

No request of those three load machines failed. Refusals are not counted by the second.

- **The p99s are within the noise.** This table compares each setting's second second with that of no beat in the same 12 s, over 19 cycles. The best, 12 of 19, would come by chance about one time in six.

  | | 1000/2/1/0 | 2000/2/1/0 | 2000/0/1/0 | 2000/2/1/4 | 4000/2/1/4 |
  |---|---|---|---|---|---|
  | Median ratio of the write p99s | 0.99 | 1.24 | 0.92 | 0.82 | 1.03 |
  | Cycles in which it was lower | 10 | 8 | 10 | 12 | 9 |

- **Serving clients in the loop costs a read 4 to 5 ms at p50,** with a beat of 2 ms. It saves 0.07 cores before the join and 0.01 during it, and about 0.05 of the tunnel's and softirq's.
- **Spacing sends by 4 ms saves a load machine a third of its packets,** and about 0.08 cores. It hardly changes a node's CPU, and adds under 1 ms to the read p50.
- **Not known:** what a setting does when it is held. A backlog outlasts a slot of 2 s, and each setting always followed the same other one.

## The round trip between nodes
These are the busy connections of three old nodes to the other old nodes, read with `ss -ti` in each slot's second second. UDP echoes ran between all old nodes.

| ms | Smoothed, before: median; p90 | Smoothed, during | UDP echo, before: p50; p99 |
|---|---|---|---|
| 0/0/0/0 | 6.1; 13.7 | 5.1; 19.8 | 3.9; 29 |
| 2000/2/1/0 | 5.1; 13.3 | 6.2; 20.1 | 3.4; 32 |
| 4000/2/1/4 | 6.3; 13.4 | 6.4; 16.1 | 3.3; 29 |
| No load | | | 2.5; 19 |

The kernel's minimum was 1.1 ms under all settings, but it remembers far longer than a slot. Just after the preload the smoothed figure was 7.6, which is too soon to call idle.

## The whole run
It mixes six settings, and its load generator was the limit, so it is no result for any build. No answer was wrong, and all data was read back.

| | All four load machines | The three |
|---|---|---|
| Write p50; p99 before (60 s), ms | 33.3; 10,000 | 26.8; 713 |
| Write p50; p99 until even | 30.3; 2,589 | 24.2; 195 |
| Read p50; p99 until even | 14.8; 2,621 | 11.3; 142 |
| Failed; of those, dropped unsent by the load | 2,981,242; 2,971,989 | 0 |
| Refused | 514,938 | 94,094 |

The cluster was even after 139 s, and first even after 109. It made 21,156 moves, where the least is 21,000, and called a node slow 7 times.
The floor ran once, for 8 s, with a linger of 4 ms and a scatter of 2. The median load machine's write p50 and p99 were 19 and 73 ms, and its read p99 was 43. That run did not single out the machine that later starved.
