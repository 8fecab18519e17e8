# Getting dead data off the disk

**The problem.** In the [full run](../measurements/full-size.md) an old node's store grew from 15 to 20 GB while its data fell from 11.3 to 6.8.

**Method.** `BenchmarkDiskUse` is such a node's storage alone: 4,375 replicas of 2.6 MB take 20,000 overwrites of 1 KB a second,
two in five leave over two minutes, and then it rests. It reads everything back at the end. One run each, on VMs of 8 cores.

    go test ./internal/storage -run - -bench DiskUse -benchtime 1x -timeout 1h -disk.share 1 -disk.steady 200s -disk.after 300s -disk.idle 120s

A share of 0.25 has a quarter of the data and memory at the same rate, so it shows the same things four times sooner.

## Where the bytes were
It reproduced: 20.6 GB for 6.8 of data, growing until the writes stopped, and no smaller after that.

| GB | |
|---|---|
| 6.8 | Live |
| 3.4 | Dropped or overwritten, and still in the bottom level |
| 4.8 | In the levels above it, each byte hiding one below |
| 5.4 | Known to be dead, in files of values. Not one file had been rewritten |
| 0 | Waiting to be deleted |

- **Pebble does not see what a drop frees.** Its estimate for a range tombstone counts tables, not the separated values that they
  refer to: at most 80 MB for the 4.6 GB dropped. Its deletion of whole tables needs a table that lies inside one tombstone, and ours hold
  several ranges. So tombstones sink only as writes push them, and never on an idle node.
- **A third level** appears at 12 GB. The two upper ones then grow to 40% of the bottom, and stay so when it shrinks.
- **The target of 30% dead** counts only values whose keys have been compacted away, so it multiplies with the other two. Even with
  no drops, a quarter-size store levelled off at 2.06 times its data.
- *Wrong guesses:* the pacing of deletions and `erode`, which kept up; and the Raft log, which stayed at 177 MB a node in the `grow` runs below.

## What was done
1. **A sweeper** (`storage/reclaim`) works out from the tables' own figures what each hides, and has Pebble push down the one that frees
   most for the work. It keeps no state, so a restart loses nothing. It acts when over 1/32 is dropped, or the upper levels hide over 1/8.
2. **Levels grow by 20,** not 10, so that it is seldom needed for overwrites.
3. **The target is 20% dead,** and a file may be rewritten after 15 s, not 60.
4. **Feedback.** The sweeper rests up to three quarters of the time, and less as waste grows. While replicas are still leaving it leaves
   their space alone, up to half of the bottom level: the moves need the machine, and each table would be compacted many times. As the
   disk nears full, the rests and that wait go to nothing, and the target to 10%. It does not look at latency; the pace of moves does.

That bounds the files at about **1.5 times the data plus 19 memtables** (2.5 GB at most), except while replicas leave.

| A quarter of the size, steady | Files ÷ data | Compacted, MB/s | Cores |
|---|---|---|---|
| Before | 2.04 to 2.09 | 9 to 44 | 0.21 to 0.40 |
| Sweeper and 20%, levels of 10 (with an earlier, slacker rule for rests) | 1.53 to 1.64 | 27 to 47 | 0.39 to 0.56 |
| And a base level of 2 memtables, not 8 | 1.49 to 1.60 | 23 to 65 | 0.24 to 0.48 |
| **Sweeper and 20%, levels of 20** | 1.39 to 1.48 | 17 to 90 | 0.24 to 0.66 |
| And a table may refer to 400 files of values, not 100 | 1.38 to 1.41 | 26 to 41 | 0.25 to 0.38 |

The last is smoother, since at the limit every value is copied in one wave. But it had over twice the files and was still gaining them,
and what that does to reads and snapshots was not measured. So the limit stays. The losers differ only in constants, and were not committed.
Excising dropped spans was not tried: it [stalled writes](spaces.md), and ignores views.

## At full size (`30fe464`)
| | Before | After |
|---|---|---|
| Overwrites for 1,000 s | | 15.8 GB (1.39 times), and 16.4 at most |
| When the last replica left | 17.2 GB | 14.8 GB |
| 85 s later, under load | 18.0 | 10.0 (1.46 times) |
| 5 minutes later | 20.4 | 10.3 |
| Idle, after leaving | No change | 1.5 times in 200 s |

Levelled off, it flushes 20 MB/s and compacts 45 on average, with 0.45 cores; in the wave, 118 MB/s and a core. The old code compacted 2 MB/s
with 0.15 cores for as long as we ran it at this size, but only by never freeing anything.

**A node filled by snapshots** has its values inside its tables, so compacting them is dear: about 70 MB/s at a quarter of the size, against up to 62
before. In the wave, compactions were due for a minute on end, Pebble starts no rewrite while one is, and the files reached 1.91 times the data. Now dead
bytes past 25% raise the pace and add a second compaction (`85affff`). The peak was then 1.63 times.

## What it costs the main job
`drover bench grow --scale 0.15 --nodes 3 --to 5 --before 200s --hold 60s -- --memory 1GiB`, in turns on two VMs. The old build is `0dde4ae`.
All runs ended even, with no failed request and no violation.

| Median (range) of six runs | Old | New (four at `30fe464`, two with `85affff`) |
|---|---|---|
| Write p99 before, ms | 1.70 (1.45 to 2.11) | 1.60 (1.43 to 2.02) |
| During | 3.75 (2.62 to 4.70) | 3.26 (2.99 to 4.45) |
| In the minute after | 2.70 (2.05 to 4.00) | 2.78 (2.13 to 3.79) |
| Until even, s | 39 (34 to 48) | 39 (34 to 48) |
| The machine's disk writes in the last minute before, MiB/s | 80 to 88 | 90 to 97 |
| An old node's files at the end, for 430 MiB of data | 1,300 to 1,390 MiB | 680 to 760 |

So no cost shows in p99 during the moves, though runs differ by more than a small one would. Dropped space is reclaimed *after* the moves, outside
the figure that is judged, which is why "after" is here. One new run had a p99.9 of 24 ms then, against 4 to 9 in all the others; it was not traced.
Latency was not measured at full size, nor during the wave.

## Also looked at
**Filling the row cache from snapshots** stays. It stops once the cache is full, and [most of its cost](moving-data.md) is the first touch of memory, which
reads would otherwise pay. In three pairs of a shorter `grow`, write p99 during was 4.38, 4.70 and 4.51 ms with it, and 4.80, 4.83 and 4.48 without;
even came after 12.3, 11.1 and 10.7 s against 12.1, 11.7 and 9.7.

**Formats.** The data directory, the Raft log and the roster each carry a number. Storage's keys and journal, and the entries, have none of their own,
and had changed under the directory's 1. It is now 2 and covers them, and tests pin their bytes. Another number stops the node with a message and touches
nothing. The roster's file is only a copy, and one that cannot be read is fetched again. `wire.Version` was not raised when entries gained a kind, so a
build from before that would connect, and then stop at the first such entry.
