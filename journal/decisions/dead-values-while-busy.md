# A node that is short of CPU bears more dead values

**The problem.** After three minutes of [a quarter of `full`](../measurements/a-quarter-of-full.md), a fifth of each node's files of values was dead, and rewriting began. It took 0.13 cores, writing the copies 0.05, and removing the old files 0.05.
The machines had none to spare, and their disks were two thirds empty.

| Option | Verdict |
|---|---|
| Stop rewriting while busy | Not built. A long peak would fill the disk, and then need the most CPU when there is least |
| Bear more at all times | Not built. An idle or light node would pay in disk for nothing |
| **Bear two fifths while the node keeps a beat** | Chosen. It is the share that [leaving replicas](disk-use.md) already get, with the same fall as the disk fills, and the same slow catching up afterwards |

A file that is a fifth dead costs four bytes copied for each that is freed, and one that is two fifths dead one and a half. So this lasts, and is not only put off.

## What it gains by itself
`BenchmarkDiskUse` with `-disk.share 0.25 -disk.steady 330s`, once with `-disk.busy` and once without, side by side on a busy machine. These are means from 150 s on, when both had reached their shares.

| | Without | With |
|---|---|---|
| Compacted and rewritten, MB/s | 49 | 34 |
| The process's cores, the writer's included | 0.83 | 0.72 |
| Files ÷ data: mean; most | 1.49; 1.67 | 1.95; 2.24 |

*Wrong guess:* that the bytes would fall by over half. Compactions of keys copy values too, whenever a table refers to too many files, and that does not change.

It does little for `full` as it is run, whose join comes before the first rewrite.

## Removing a file
Each removal looked for its file among all that were open, and took the base of two paths for each. With 5,800 files that was 0.05 to 0.07 cores, under the lock that every read of a value takes. It is now one look in a map.
