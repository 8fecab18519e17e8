# Fewer compactions, at an even pace

## The problem
At the reference load a node has 11 GB, and applies 25,000 writes of 1 KB a second. Six profiles of 15 s from [real machines](../measurements/full-on-six-cores.md) put 29% of its CPU, or 25 µs a write, in storage's path of writes:

| µs a write | For what |
|---|---|
| 10.6 | Compactions, which moved only keys: each about ten times |
| 3.8 | Handing files of values to the kernel |
| 3.1 | Flushes |
| 2.2 | The memtable's skip list |
| 2.7 | The key index and the row cache |
| 1.2 | Folding the journal of records. That held up the committer for 0.4 s at a time |
| 2.0 | The overlay, the batch, and writing tables |

A node's CPU also rose by a core for a second or two after every fourth flush. On twelve quiet machines a write's mean time in a node was 5.5 ms with no compaction, and 6.5 during one.

`BenchmarkSteadyWrites -steady.share 1 -steady.for 100s` is that storage alone. Its profile is like the real one, and it has the bursts.

## What was done
1. **Memtables of up to 256 MiB,** and not 128, from `--memory` of about 3 GiB and disks of 25 GiB. The base level is eight memtables, so it doubles too, and each of its tables lies over half as much of the bottom.
   Files are half as many, and a table reaches its limit on files of values half as often.
2. **Usual debt does not hurry compactions.** Their rate rose by once the intake for each GiB that Pebble calls due. But that figure has all of the base level in it, and up to ten times what a round of L0 has just added.
   A store that kept up owed 2.5 to 3.9 GiB, so its compactions ran at two to three times [the rate that was meant](compactions-by-keys.md). Only debt beyond 32 memtables counts now. The sublevels remain the gauge.
3. **The records' last changes are found in a flat table,** 32 at a time, so that their misses of the processor's cache overlap.
4. **That table keeps up with the pages.** A fold then only sorts and writes the records.

## Figures
One run each, in this order, on five cores of a crowded machine, with files in memory. The disk was said to have 46 GB, which gives memtables of 220 MiB.

| | Cores | In the worst quarter second of twenty; of a hundred | Compactions, CPU s in 100 |
|---|---|---|---|
| Before | 0.61 | 1.33; 1.47 | 20.8 |
| With the larger memtables | 0.47 | 1.34; 1.50 | 12.3 |
| And with no debt counted | 0.50 | 0.78; 1.05 | 14.0 |

The flat table took `BenchmarkFold` from 79, 74 and 109 ms to 51, 56 and 75, alternately. In a further run of 100 s, finding the last changes took 0.8 s, against 1.1 to 1.8 in those three.

Later runs went in turns, and the machine grew quieter after the first. **So the gain is a tenth of storage's CPU, and two fifths of its bursts.** The first table overstates the former.

| In this order | Cores | Worst quarter second of twenty; of a hundred | CPU s in 100: compactions; the skip list; folds |
|---|---|---|---|
| Changes 1 to 3 | 0.48 | 0.85; 1.12 | 12.5; 6.1; 1.2 |
| Before | 0.49 | 1.19; 1.35 | 17.9; 4.7; 1.9 |
| Changes 1 to 3 | 0.44 | 0.71; 1.28 | 11.7; 6.2; 1.3 |
| **All four** | 0.44 | 0.71; 0.97 | 12.1; 5.6; 0.4 |
| Before | 0.50 | 1.21; 1.44 | 18.5; 5.3; 2.0 |
| **All four** | 0.44 | 0.72; 0.84 | 12.1; 5.6; 0.3 |

The fourth change moves work out of the fold, and saves none. About 0.04 cores of each run are the benchmark's own.

## Whose tail it was
On those twelve machines, before any move, write p99 was 37 ms against a median of 7.4. We guessed that it was compactions everywhere. But over the cluster a second's p99 did not follow them (r = 0.04), nor flushes (0.14).
One machine had a slower host: its node took 1.7 cores where the others took 0.9 to 1.4, and it had 21 of the 22 worst spells of two seconds. Nearly all of those met a flush or a compaction, but so do most spells.
Its disk took 0.2 ms for a write. So we infer that bursts matter by tipping a node that is at the edge of its CPU.

## What it costs
- **Disk:** the upper levels may hide 14 memtables, which is now up to 3.8 GB and was 1.9. That allowance still goes as the disk fills.
  With these memtables, `BenchmarkDiskUse` levelled off at 1.6 times its 8 GB, and rewrites kept up. A store that had come as a snapshot of 4 GB took 1.7 to 2.0 times that while its values were separated.
- **Memory:** two memtables count against the block cache, which keeps 512 MiB of its 1 GiB, and kept 768. A node's own keys of the reference case take about 90.
- **A restart after a crash** replays up to twice as much log.
- A flush takes up to twice as long, 4 s at the reference load, for whoever waits for one.
- A key takes up to a third longer to put into the skip list.

## What was not done
| Option | Why not |
|---|---|
| Blocks of 4 KB in flushes, and files twice as large | Pebble hands each block to another goroutine, and Go's scheduler was an eighth of the benchmark. But it stayed at 5.5 s in 100, and the whole at 0.49 cores against 0.50. A miss would read twice as much |
| L0 of eight sublevels, and not four | Reckoned only: a key is compacted once less, and a read through Pebble, which is 4% of a node, searches 5.5 levels and not 3.5 |
| A larger base level with the same memtables | Reckoned only: what the bottom saves, L0's compactions mostly spend |
| Direct I/O for files of values | It would save most of the 3.8 µs, which are first touches of the page cache. But that cache answers seven of eight reads of files, and snapshots read from it. Not built |
| Slower flushes, or one rate for flushes and compactions together | Reckoned only: the worst moment would be about 0.1 cores lower, and whoever waits for a flush would wait longer |
| Fewer records for each write | They are already one page for each layer, and with the fold a twentieth of storage's cost |
