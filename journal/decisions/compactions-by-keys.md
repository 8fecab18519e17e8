# Flushes and compactions are paced by their keys too

## The problem
A compaction took a node's cores, though it was held to a rate. That rate was of bytes written. One that leaves the values in their files writes 23 bytes for a key, and never reached it.
So up to three ran at full speed, and on a node near its limit they were the tail. See also [the surge that met its preload's compactions](../bugs/surge-meets-its-preloads-compactions.md).

## The decision
Rates are of *work*: the bytes written, and 160 more for each key. The intake is measured in the same unit.

| | Before, in bytes | Now, in work |
|---|---|---|
| Flushes | 4 times the intake | 2 times |
| Compactions, up to 4 sublevels | 4 times | 2 times |
| At 8 sublevels | 4 times | 6 times |
| At 12, where moves begin to slow | 20 times | 26 times |
| For debt | 4 times more for each 2 GiB | Once more for each GiB |
| The least | 32 MiB a second | That for flushes, and twice that for compactions |

So compactions find the rate at which they keep up, and level 0 is the gauge. Nothing rests while writes are stalled, and on a full disk keys cost nothing, since freeing room comes first.

| Option | |
|---|---|
| A lower rate of bytes | It would starve the compactions that do copy values, and the rewrites of value files |
| Rest three times as long as each slice took | Tried for the surge above. It left the compactions' share of the core as it was |
| Count keys for each file | Pebble does not tell a collector of block properties which table it is for |
| A collector that only counts | Its name would be in every table, which is a change of format |
| **One count, which the next write to any table pays** | Kept. A block that is paid for by the wrong table is a few dozen keys |

Two things differ from the trial in a study of 0.4.0.

- **The trial measured the intake in bytes, with 96 for each write, against work with 160.** With the smallest values a flush then had little more than the rate that it needs, and not twice that.
  A test now holds the work of a flush to within a quarter of its intake, for values of 0 to 4,096 bytes.
- **A write pays for no more keys than it has bytes.** Keys that were counted for no paced file would otherwise fall on one write, which might be a flush's.

## Figures
**The study's,** of its trial. Storage alone, with 5.5 GB, memtables of 64 MB and 25,000 writes a second, took 1.8 cores in its worst quarter second of a hundred, and 1.1 with a first form of the change.
One node on two cores of a shared VM had 5.6 GB, 25,000 writes and 31,000 reads a second. Each figure is one run of 45 s, and the runs went old, new, new, old:

| | Old | New |
|---|---|---|
| Write p99, ms | 77; 165 | 36; 36 |
| That of the median second | 29; 23 | 18; 21 |
| Read p99, ms | 372; 207 | 48; 57 |
| Cores | 1.70; 1.58 | 1.64; 1.69 |

**This change by itself,** in `BenchmarkNodeLoad -load.ranges 1000 -load.for 24s`, on 3 cores of a crowded machine:

| | Old | New |
|---|---|---|
| Cores in the worst quarter second | 1.87; 1.41; 1.40 | 1.36; 1.20; 1.25 |
| In the worst of twenty | 1.64; 1.21; 1.17 | 1.24; 1.05; 1.05 |
| Cores on average | 0.82; 0.66; 0.64 | 0.66; 0.64; 0.64 |
| Compacted, MB a second | 8.1; 6.7; 9.2 | 6.6; 5.8; 7.0 |
| Sublevels at the end | 2; 4; 3 | 4; 4; 4 |

The runs went old, new, new, old, old, new, and the machine was busiest in the first two. So the bursts are a tenth to a quarter lower, and no CPU is saved.
With 570 MB of data, compactions are small, and this shows less than the study's 5.5 GB did. Neither a growth nor the surge was run with it.

*Wrong guess:* that the first pair's lower average was work put off. The later runs show that it was the machine.

**At full size it showed no gain:** see [the second comparison](reads-leave-the-loop.md#what-it-gave). The longest stalls were longer in two runs of three, which was not traced.
