# Growth on one disk, beside release 0.2.0

Earlier builds of 0.3.0 had a write p99 of 30 to 65 ms during the moves on a 32-core VM, where 0.2.0 had shown about 14. Are the disk's syncs the cause?

**The slow seconds are those of slow syncs, in both builds.** Here 0.2.0 had 29 to 67 ms itself, and the new build 45 and 56. These runs show neither a gain nor a loss in that figure, but the new build has more slow seconds.

## Method
Release 0.2.0 is `292dc0cd`, and the new build is `3392124b`. They ran in turn, the old one first, on a fresh cloud VM of 32 cores (AMD EPYC, 128 GiB, ext4) that ran nothing else.
All ten nodes shared one disk. There was no run to warm up, and `sync` came before each run. Each commit ran its own `drover-lab`, and so its own client:

    drover-lab bench grow --short --report-only --before 20s --hold 15s --seed SEED --dir DIR

That is 6 → 10 nodes, 8,750 ranges, 4.7 GiB, and 50,000 writes and 187,500 reads a second. The new build also took `--load-cores 0`, since the old one always shares all cores with its load. The pairs' seeds were 83051 to 83053.

**The new build's third run was never started.** The script had 1,280 s for everything, and the builds and five runs took 1,266. Every run that was started is here.

"Stolen" is the seconds of CPU that the host withheld during the whole run, from `/proc/stat`. Times are in ms unless marked.

## The runs

| Pair | Build | Stolen, s | Whole run, s | Until even, s | CPU for a request before, µs | Seconds of the moves with write p99 over 20 ms |
|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 13.3 | 273 | 91.7 | 35.9 | 14 of 92 |
| 1 | New | 7.1 | 213 | 79.1 | 34.1 | 37 of 80 |
| 2 | 0.2.0 | 5.1 | 259 | 94.4 | 35.6 | 8 of 95 |
| 2 | New | 5.9 | 205 | 69.8 | 35.8 | 21 of 70 |
| 3 | 0.2.0 | 4.4 | 244 | 97.0 | 33.0 | 16 of 98 |

No run had a failed request, a refusal or a wrong answer. Each made the least number of moves, 10,500, and abandoned none.

| Pair | Build | Phase | Write p50 | p99 | p99.9 | Max | Worst 10 s | Hot p99 | Read p50 | p99 | The load's lag, p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | Before | 4.80 | 12.7 | 34.3 | 53.0 | 15.5 | 13.8 | 1.08 | 4.67 | 2.13 |
| | | Until 9/10 moved | 5.79 | **29.4** | 60.7 | 155 | 50.9 | 31.0 | 1.17 | 5.54 | 2.77 |
| | | Until even | 5.73 | 28.2 | 54.5 | 155 | 50.9 | 29.7 | 1.16 | 5.47 | 2.74 |
| | | After | 5.31 | 12.4 | 20.4 | 31.7 | 12.8 | 13.1 | 1.17 | 5.02 | 2.40 |
| 1 | New | Before | 2.86 | 5.63 | 9.34 | 20.9 | 5.82 | 5.86 | 0.97 | 2.77 | 1.38 |
| | | Until 9/10 moved | 4.67 | 42.2 | 70.1 | 184 | 60.7 | 43.8 | 1.14 | 3.63 | 2.02 |
| | | Until even | 4.83 | **55.6** | 170 | 485 | 163 | 58.9 | 1.14 | 3.68 | 2.06 |
| | | After | 3.10 | 6.50 | 13.5 | 19.6 | 6.78 | 6.66 | 1.10 | 3.47 | 1.96 |
| 2 | 0.2.0 | Before | 4.89 | 10.4 | 16.2 | 26.1 | 11.1 | 11.1 | 1.11 | 4.06 | 1.90 |
| | | Until 9/10 moved | 5.73 | **47.4** | 68.1 | 135 | 67.1 | 49.4 | 1.15 | 4.51 | 2.40 |
| | | Until even | 5.70 | 45.6 | 67.1 | 135 | 67.1 | 48.1 | 1.15 | 4.51 | 2.42 |
| | | After | 5.31 | 12.2 | 16.4 | 31.1 | 12.5 | 12.7 | 1.17 | 4.26 | 2.10 |
| 2 | New | Before | 3.09 | 6.91 | 11.5 | 17.4 | 7.17 | 7.23 | 1.05 | 3.04 | 1.63 |
| | | Until 9/10 moved | 4.13 | 43.0 | 59.4 | 132 | 55.3 | 44.5 | 1.14 | 3.71 | 2.10 |
| | | Until even | 4.22 | **45.3** | 82.9 | 195 | 67.6 | 47.1 | 1.14 | 3.84 | 2.21 |
| | | After | 3.18 | 6.30 | 8.51 | 26.9 | 6.40 | 6.46 | 1.14 | 3.46 | 1.86 |
| 3 | 0.2.0 | Before | 4.32 | 8.64 | 11.3 | 18.8 | 8.96 | 9.15 | 1.01 | 3.52 | 1.58 |
| | | Until 9/10 moved | 5.70 | 65.5 | 95.7 | 212 | 94.2 | 72.7 | 1.14 | 4.42 | 2.32 |
| | | Until even | 5.79 | **66.6** | 99.8 | 221 | 94.2 | 74.8 | 1.14 | 4.48 | 2.37 |
| | | After | 4.99 | 11.6 | 15.2 | 21.6 | 12.0 | 12.0 | 1.14 | 4.35 | 2.14 |

**Every run missed four of its own limits:** 12 ms for the worst 10 s, 12 ms on the hot range, 20 ms for p99.9, and 1.4 for during ÷ the greater of before and after (old 2.31, 3.89, 5.74; new 8.55, 6.56).
The first new run also missed 250 ms for the longest stall, with 484.

## Second by second
These are the five worst seconds of each run's moves, from `series.csv` and counted from the start of the change, and then each column's median.
"Bare sync" is that second's longest sync of one page, which the benchmark makes every 10 ms outside the nodes. "Log sync" is the longest that any node reported.
It is seen up to two seconds late, so it may belong to an earlier second. "Disk" is what was written and discarded.

| Pair | Build | Second | Write p99 | Log sync | Bare sync | Dirty MB | Disk MB |
|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 35 | 116 | 43.0 | 98.1 | 10 | 437 |
| | | 34 | 52.2 | 31.7 | 22.4 | 8 | 561 |
| | | 69 | 45.8 | 38.9 | 22.9 | 9 | 348 |
| | | 33 | 44.0 | 29.7 | 17.6 | 10 | 411 |
| | | 65 | 42.2 | 34.8 | 16.9 | 9 | 438 |
| | | Median: before; moves | 9.6; 12.5 | 8.05; 13.3 | 2.55; 3.3 | 4; 7 | 255; 453 |
| 1 | New | 74 | 211 | 47.1 | 102.7 | 20 | 312 |
| | | 72 | 93.7 | 43.0 | 39.1 | 11 | 325 |
| | | 50 | 87.0 | 15.9 | 74.9 | 13 | 455 |
| | | 55 | 81.9 | 17.4 | 76.4 | 14 | 341 |
| | | 71 | 69.6 | 21.5 | 33.9 | 11 | 381 |
| | | Median: before; moves | 5.2; 16.0 | 3.5; 15.35 | 1.4; 10.1 | 4; 9 | 284; 486 |
| 2 | 0.2.0 | 58 | 76.8 | 47.1 | 34.5 | 15 | 483 |
| | | 64 | 72.7 | 29.7 | 37.6 | 11 | 765 |
| | | 59 | 67.6 | 51.2 | 23.1 | 14 | 458 |
| | | 57 | 61.2 | 7.9 | 23.5 | 14 | 528 |
| | | 61 | 45.6 | 47.1 | 31.4 | 19 | 711 |
| | | Median: before; moves | 9.6; 11.5 | 6.65; 8.7 | 2.4; 3.0 | 5; 7 | 335; 483 |
| 2 | New | 65 | 117 | 34.8 | 81.4 | 17 | 390 |
| | | 31 | 63.7 | 47.1 | 34.7 | 13 | 535 |
| | | 29 | 61.4 | 15.9 | 45.6 | 12 | 424 |
| | | 32 | 61.2 | 38.9 | 37.5 | 14 | 600 |
| | | 49 | 56.8 | 8.7 | 40.4 | 10 | 634 |
| | | Median: before; moves | 6.2; 9.9 | 4.2; 10.25 | 1.8; 4.55 | 5; 9.5 | 274; 505 |
| 3 | 0.2.0 | 94 | 113 | 51.2 | 44.7 | 15 | 424 |
| | | 58 | 111 | 55.3 | 38.2 | 17 | 419 |
| | | 59 | 104 | 51.2 | 45.5 | 18 | 536 |
| | | 61 | 95.7 | 69.6 | 44.1 | 14 | 478 |
| | | 51 | 85.5 | 11.8 | 28.4 | 20 | 594 |
| | | Median: before; moves | 8.4; 11.65 | 5.4; 10.25 | 2.05; 3.5 | 4; 7 | 333; 479 |

The correlations are Pearson's, over all seconds of the moves. The causes are the report's guesses, for each second of the run with over twice the steady p99.

| Pair | Build | Write p99 with bare sync | With log sync | With the load's lag | Disk busy | Outside | Drover | Other |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 0.94 | 0.44 | 0.34 | 6 | 6 | 1 | |
| 1 | New | 0.94 | 0.22 | -0.01 | 32 | 8 | 2 | Cores 1, discard 1 |
| 2 | 0.2.0 | 0.95 | 0.65 | 0.06 | 5 | 1 | 2 | |
| 2 | New | 0.99 | 0.39 | 0.32 | 26 | 2 | 0 | |
| 3 | 0.2.0 | 0.97 | 0.63 | 0.17 | 12 | 2 | 9 | Write-back 1 |

## What follows
- **Write p99 follows the bare sync.** In the 25 worst seconds that took 17 to 103 ms, against 1.4 to 2.6 in the median second before the moves.
- **Nothing points to dirty pages or the cores.** In those seconds at most 20 MB were dirty, the wait for a core was below its median during the moves, and the host withheld at most 13 ms from the average core.
- **That does not clear the new build.** The nodes are what loads the disk. It had 46% and 30% of its seconds over 20 ms, against 8% to 16%, and more of them by count too.
  Its median second's bare sync was longer, 10.1 and 4.55 ms against 3.0 to 3.5, at only slightly more bytes a second. It also had the longest stall.
- **The cluster is even sooner,** in 0.86 and 0.74 of the time. But `bfafc6da` took 45 s, with a write p99 of 11 to 14 ms, [on another VM of this kind](loops-beside-0.2.0.md), where 0.2.0 took 90 to 99 s as it does here.
  These runs cannot say whether the disk or the commits since account for that.
- **Before and after the moves, write p99 is 0.44 to 0.66 of the old.** During them, write p50 is 0.84 and 0.74 of it, and read p99 0.67 and 0.85.
- **A request costs about the same CPU,** 0.95 and 1.01 of the old, which misses the target of 15% less.

Why the syncs are slow is not known. A cap on the VM's disk would fit, as would the moves' own syncs, but neither the disk's limits nor its operations were measured.
A run with the data in memory would show what is left without the disk. One of the new build, moving at the old pace, would show what the pace costs.
