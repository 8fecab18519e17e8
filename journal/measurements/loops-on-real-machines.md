# Loops on real machines

## The question
On machines of 4 cores a node's first loop is nearly always in a round, a sync seems three times as long as a bare one, and its two loops wait for each other.

**Does noticing a sync's end sooner lower write latency, and do the spare loop and the beat help or harm?**

One machine cannot say, since a thread wakes there in microseconds. The smallest cluster that has the reference case's peers and load for each node is 12 → 20, with four load machines of 8 cores.

## The answer: the write p50 falls a little, and this run cannot rank the p99s
- **Noticing a sync's end between steps** lowers the write p50 by about 7% before the join, in 8 of 10 cycles, at no clear cost in CPU. After the join the gain is within the noise.
- **Answering in the same round** adds nothing that this run can see.
- **Without the beat** the write p50 is 13 to 20% lower again, in 13 of 15 cycles, for 0.05 to 0.07 more cores and 25 to 37% more packets. The p99 was the same before the join, and higher in all 5 cycles after it.
- **Without the spare loop** the p50 is the same, and a node saves 0.02 to 0.03 cores. The p99 was higher in 11 of 15 cycles, which suggests that the spare helps and does not prove it.

The last three compare a setting with `r`. Percentages of latency are the median cycle's.

## Method
One run of `quarter` with a trial build, which is `3afb1b54` with the switches of `a83f58fb`. It had seed 502, `--memory 8GiB` and AMD EPYC machines, and the join came 240 s after the start.
Nodes changed their setting every 4 s by the wall clock, in the tables' order, so all five met the same hosts. A cycle is the five slots.

| Letter | A node |
|---|---|
| x | is unchanged |
| r | notices the end of the log's sync between the steps of a round |
| a | also answers it in the same round |
| s | has no spare loop |
| b | has no beat |

Of six load machines we kept the four that lost least to their hosts during a first preload. That data was thrown away, since a load needs as many parts as its preload had. Nodes lost 0.28 to 0.36 cores on average under every setting, and load machines 0.5 to 0.7.

The tables leave out each slot's first second, and the first 18 s of load. Cores and the first loop's rounds come from a line that each node logged every second, and are means over the nodes.
The sync's p50 is interpolated in a histogram whose buckets double. Latencies are in ms, and are the median second's. The bad p99 is the 90th percentile of the seconds' write p99.
The last column compares the median of a slot's three seconds with that of `x` in the same cycle.

## The 210 s before the join, on 12 nodes
| Setting | Seconds | Cores | Rounds/s | Syncs/s | Sync p50 | Write p50 | p99 | Bad p99 | Hot p99 | Read p50 | Cycles below x, of 10: p50; p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| x | 33 | 1.29 | 439 | 346 | 1.35 | 16.4 | 62 | 165 | 35 | 4.2 |  |
| r | 33 | 1.31 | 444 | 419 | 1.13 | 14.7 | 50 | 145 | 34 | 4.0 | 8; 7 |
| rs | 31 | 1.28 | 442 | 409 | 1.14 | 15.7 | 68 | 139 | 45 | 4.0 | 6; 5 |
| ra | 30 | 1.29 | 440 | 430 | 1.13 | 14.8 | 68 | 133 | 42 | 4.0 | 6; 5 |
| rb | 30 | 1.36 | 1428 | 541 | 0.64 | 12.9 | 70 | 254 | 43 | 4.3 | 9; 7 |

The median bare sync took 0.54 to 0.57 ms under every setting. The log's took 1.78 ms on average under `x`, 1.37 under `r` and 0.94 under `rb`, which suggests that most of its excess is the wait to be noticed.
The first loop was in a round for 71 to 73% of the time, and for 84% without the beat.

## The 112 s during and after the join, on 20 nodes
| Setting | Seconds | Cores | Rounds/s | Syncs/s | Sync p50 | Write p50 | p99 | Bad p99 | Hot p99 | Read p50 | Cycles below x, of 5: p50; p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| x | 16 | 1.17 | 819 | 482 | 1.11 | 13.1 | 36 | 65 | 26 | 4.2 |  |
| r | 15 | 1.14 | 713 | 532 | 1.06 | 11.8 | 39 | 73 | 18 | 4.3 | 3; 2 |
| rs | 17 | 1.12 | 728 | 494 | 1.04 | 13.8 | 54 | 133 | 24 | 4.5 | 4; 2 |
| ra | 18 | 1.13 | 959 | 563 | 0.95 | 12.9 | 42 | 72 | 24 | 4.3 | 4; 2 |
| rb | 18 | 1.21 | 2062 | 663 | 0.58 | 11.8 | 73 | 121 | 23 | 4.5 | 4; 1 |

The moves filled the first 50 s, and latency fell as they ended. The settings did not get equal shares of that time, so trust the last column more than the others.

**Not known:** what a setting does when it is held, and whether its place in the order matters. The best count for a p99, 7 of 10, would come by chance about one time in six.

## The hot range's leader
Two CPU profiles of 20 s, each a whole cycle, were taken before the join. The node used 1.24 cores. Its loops used 0.54 of them, and the spare 0.09 of that.
Rounds take more wall time than CPU time, and a CPU profile does not show what they wait for.
Each sample on a loop is charged here to the innermost of Drover's functions.

| Function | Share of the loops' CPU |
|---|---|
| `rawio.call`: system calls, of which writes are 9.1 and reads 2.9 | 12.1% |
| `State.Prefetch` | 3.1% |
| `State.writeOnce` | 2.6% |
| `codec.Uint` | 2.5% |
| `layer.insert` | 2.2% |
| `raftMessage.readEntries` | 2.2% |
| `Ring.Start` | 1.8% |
| `State.Recall` | 1.6% |
| `raftlog.appendEntry` | 1.5% |
| `codec.AppendBytes` | 1.5% |

With what they call, applying takes 19%, sending to peers 13%, reading from peers 10% and the log 5.5%.
The hot range's p99 passed 0.9 s in five seconds. In each, its leader's host took 1.6 to 2 of the 4 cores.

## The whole run
It mixes five settings, so it is no result for any build. No request failed, no answer was wrong, and all data was read back.

| ms | Write p50; p99 | Hot p99 | Read p50; p99 |
|---|---|---|---|
| The 60 s before | 17.5; 150 | 680 | 4.5; 50 |
| Until even | 15.0; 77 | 248 | 4.5; 21 |
| After | 11.6; 43 | 28 | 4.3; 28 |

The cluster was even after 50 s and 21,074 moves, where the least is 21,000, with four nodes excused as slow. It missed three limits: 16,434 requests were refused, the slowest took 2,261 ms, and a node was called slow 10 times.
The load counted those refusals, but the nodes' counters of overload show none, and we did not trace them.
The floor ran once, for 8 s and from all six load machines. Its write p99 of 147 to 178 ms is too noisy to compare with.
