# Spare processors while the loops go first

## The problem
[At full size](../measurements/full-on-six-cores.md) a node that was behind had three loops that were always in a round, used little more CPU than before, and left cores idle. Hosts did not explain it. These are means over
the 2-second samples of 48 nodes on 6 cores, before the moves, in which the host took under 0.1 cores.

| Samples | Loops in a round | A write, at the leader | The node's cores | Idle cores | Rounds a second that took writes |
|---|---|---|---|---|---|
| 622 | 0.8 | 12 ms | 2.1 | 2.4 | 514 |
| 119 | 1.5 | 20 | 2.7 | 1.7 | 379 |
| 19 | 2.8 | 83 | 3.0 | **1.2** | 101 |

Three execution traces of 2 s, from machines of 4 cores, showed what they wait for: **Go's processors,** of which a node had one more than cores.

- During one collection of 143 ms, its worker, a compaction with its helper, the committer and one loop held all five. The other loop was runnable for up to 19 ms at a time, and **had often been handed the store's gate,** so that the first waited too.
  Clients' goroutines waited for up to 15 ms. No other wait of a loop in that trace was over 3 ms.
- On a new node, goroutines in system calls held them: touching fresh pages, and reading and writing snapshots. Clients' goroutines waited for up to 16 ms.

Short time slices and [the loops' precedence](loops-go-first.md) act only on threads. A goroutine without a processor has none, and Go takes one from another only after 10 to 20 ms.

## The options
| Option | Verdict |
|---|---|
| Background work calls `runtime.Gosched` | Not built. It then finds itself in the global queue before it looks at sockets or at other processors' queues. Nor does it help against the collector or a system call |
| Spare processors at all times | Not built. Without precedence, an overload would leave the loop one thread among many |
| When goroutines have waited, by the runtime's histogram | Not built. The waits come in an episode every dozen seconds, which would be over by then |
| As many again as cores, up to 8, whenever the loops have precedence in a beat | Commit `f3b5c43e`. It costs a node that keeps up 4% for nothing: see the second run |
| **That, only for 10 s after the loops were in rounds for over half of their time** | Chosen. It uses [the rule for reads of the disk](deep.md). The loops now go first whenever there are spare processors, for either reason |
| Twice as many | No better |

## Figures
Twelve machines of 4 cores with 45 GB changed their setting every 4 s, with no moves. Latencies are the medians of about 30 seconds, in ms. Rows with spare processors also differ in [how answers leave](riding.md).

| Spare | Write p99 | The slowest write | Read p99 | A node's cores, ±0.015 |
|---|---|---|---|---|
| None | 33.8 | 93 | 16.4 | 1.30 |
| 8, all else as in the first row | 30.1 | 65 | 12.1 | 1.36 |
| 8, in two other settings | 30.6; 35.6 | 75; 75 | 12.1; 14.1 | 1.34; 1.37 |
| **4** | 31.1 | 69 | 12.8 | 1.34 |
| 8, and no spare loop | 37.6 | 90 | 10.1 | 1.32 |

**They take a fifth off the read p99 and the slowest write, for about 0.05 cores. The write p99 is within the noise.** We had expected it to halve. In that run it was set by three or four slow machines, whose loops were in rounds
for 0.8 to 1.0 s a second, and which had only one core idle. No number of processors helps those.

**A second such run showed no gain at all.** It had calmer compactions, fewer slow machines, and [other settings that changed at random](longer-beats.md). Over 84 seconds of each, the write p99 was 25.6 ms without 8 spare processors and 26.0 with them,
the read p99 10.9 and 11.2, and a node took 1.17 and 1.22 cores. Its mean node's two loops were in rounds for 0.6 s a second. So only a node like those of the first table now has them. **That they help such a node rests on the traces and the first run.**

On an idle machine, with three nodes on 3 cores each, 1.5 GB and a beat of 1 ms, six spare processors gained nothing. Three runs of each in turns had a write p99 of 5.9 to 6.3 ms without them and 5.9 to 6.2 with, and
**a p99.9 of 8.1 to 9.5 against 10.2 to 14.2.** The collector fills every idle processor, which is the likely cause.

A lone caller meets no beat, and so none of this. **Left:** a node with near peers keeps no beat, and one that may not lower its niceness has no precedence. Both still have one spare processor only.

## New nodes: huge pages take turns
A later trace of a new node, which kept no beat, had up to five goroutines at once in `hugepage.Populate`, for the shards of its row cache and its heap. Its loop waited for up to 27 ms for a processor.
A fresh page took 9 to 12 ms there, during which the kernel holds the address space's lock for reading. The advice before and after it needs that lock for writing, and took a median of 7 and 8 ms, where it takes microseconds alone.
Those waits were 550 of the cache's 875 ms in such calls, in 2 s. **So callers now take turns at a mutex, where they hold no processor.** The gain was not measured, and no test shows it.

**Left:** in the same trace about 75 of Pebble's calls of `calloc` a second took over 1 ms, and half a processor together. They probably wait for the same lock, as the C library's heaps grow.
And in that run's seconds before the moves, a node's mean write took 13 ms in the samples that had both a collection and a compaction but no flush, against 5 to 6 in all others. Hosts took more in those samples too.
