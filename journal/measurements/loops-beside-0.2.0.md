# Several loops, one sync and the steady path, beside release 0.2.0

## Method
Release 0.2.0 is `292dc0cd`. Each comparison had a fresh cloud VM of 32 cores (AMD EPYC, 128 GiB, one disk with ext4) that ran nothing else. The two commits ran in turn, the old one first, three times each,
with no run to warm up, `sync` before each run, and a new seed for each pair. Every run that was started is here. "Stolen" is the seconds of CPU that the host withheld during the whole run, from `/proc/stat`.

Each commit ran its own `drover-lab` and so its own client. The figures are for all the changes between the commits together, and say nothing of what each gains alone.

## `peak` with cold ranges: `51a2fdd1`

    GOMAXPROCS=12 drover-lab bench peak --short --etcd none --ranges 8000 --callers 1,4096,16384 --report-only --json --seed SEED

The new build also took `--valkey none`. The seeds were 71131 to 71133. No flag sets a node's cores, but each of three nodes is started with two thirds of the driver's `GOMAXPROCS`, here 8.
Nothing was pinned, so a node's system calls and spare processors could use further cores. Each step is measured for only 3 s. CPU is that of all three nodes, in µs for a request. Times are in ms.

| Pair | Build | Stolen | 16,384 callers: writes a second | CPU | p99 | 4,096 callers: writes a second | CPU | p99 | One caller: p50 | p99 | Reads a second, best step |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 26.1 | 94,165 | 108.8 | 573 | 50,686 | 183.4 | 414 | 1.54 | 3.33 | 1,141,134 |
| 1 | New | 21.4 | 274,002 | 59.1 | 148 | 169,455 | 85.5 | 50 | 1.08 | 2.11 | 1,083,950 |
| 2 | 0.2.0 | 8.7 | 142,303 | 78.6 | 201 | 104,580 | 109.6 | 72 | 1.34 | 3.20 | 1,270,807 |
| 2 | New | 0.4 | 299,130 | 54.5 | 113 | 205,145 | 73.9 | 41 | 0.97 | 1.78 | 1,205,837 |
| 3 | 0.2.0 | 0.2 | 150,162 | 70.7 | 174 | 120,820 | 96.3 | 65 | 1.13 | 2.05 | 1,333,552 |
| 3 | New | 0.4 | 290,853 | 55.2 | 113 | 207,630 | 72.6 | 39 | 0.94 | 1.81 | 1,139,138 |
| Medians | New ÷ old | | 2.04 | 0.70 | 0.56 | 1.96 | 0.67 | 0.57 | 0.73 | 0.56 | 0.90 |
| 3 alone | New ÷ old | | **1.94** | 0.78 | 0.65 | 1.72 | 0.75 | 0.60 | 0.83 | 0.88 | **0.85** |

No answer was wrong. In its first run, 0.2.0 failed 8,966 writes at 16,384 callers, the first as overload. No other step had a failure.

- **Writes about double, which misses the target of 2.5 times.** The host took more from the old build's runs, so the medians flatter the new one. Only the third pair lost next to nothing on both sides.
- **Peak reads are lower in every pair,** by 5%, 5% and 15%. In the third pair at 4,096 callers, the driver's CPU for a read rose from 8.9 to 10.4 µs, and the nodes' from 3.0 to 3.2.
  The driver used nearly all of its 12 processors, so this is probably the limit of the driver and its client, and not the nodes'.
- **Setting up takes longer.** The step of 4,096 writers began 24 or 25 s into each new run, and 22, 13 and 13 s into the old ones. Starting, splitting, spreading and preloading were not timed apart.

## `grow`, 6 → 10 nodes: `bfafc6da`

    drover-lab bench grow --short --hold 20s --report-only --seed SEED

The new build also took `--load-cores 0`, since the old one always shares all cores with its load. Without `--hold`, a short run has no "after". The seeds were 72041 to 72043.
"During" is the worse of the whole change and its first nine tenths. Times are in ms.

| Pair | Build | Stolen | Write p50; p99 before | During | After | Read p99 before; during; after | The load's own lag during, p99 |
|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 54.5 | 5.22; 11.1 | 7.84; 47.1 | 5.60; 15.0 | 4.70; 5.57; 4.77 | 2.77 |
| 1 | New | 5.2 | 3.12; 6.69 | 4.51; 10.8 | 3.86; 9.09 | 3.65; 5.31; 4.32 | 3.31 |
| 2 | 0.2.0 | 310.7 | 5.47; 15.0 | 7.65; 28.8 | 5.89; 14.5 | 5.54; 9.34; 4.80 | 4.58 |
| 2 | New | 3.7 | 3.06; 6.53 | 5.12; 13.7 | 4.16; 10.4 | 3.55; 6.69; 4.86 | 4.32 |
| 3 | 0.2.0 | 4.7 | 4.67; 9.66 | 5.60; 12.5 | 5.54; 15.0 | 3.78; 4.19; 4.22 | 2.16 |
| 3 | New | 25.4 | 3.17; 6.85 | 5.15; 13.4 | 4.16; 10.0 | 3.82; 6.62; 4.80 | 4.32 |
| Medians | New ÷ old | | 0.60; 0.60 | 0.67; 0.47 | 0.74; 0.67 | 0.78; 1.19; 1.01 | 1.56 |

| Pair | Build | CPU for a request before, µs | The nodes' cores before; during; after | Longest stall during | Seconds until even |
|---|---|---|---|---|---|
| 1 | 0.2.0 | 36.1 | 8.6; 13.4; 12.4 | 165 | 98.7 |
| 1 | New | 41.3 | 9.8; 17.1; 14.2 | 32 | 44.6 |
| 2 | 0.2.0 | 33.7 | 8.0; 12.8; 11.8 | 101 | 90.3 |
| 2 | New | 40.0 | 9.5; 17.8; 15.5 | 41 | 44.5 |
| 3 | 0.2.0 | 32.6 | 7.7; 12.5; 11.6 | 38 | 89.7 |
| 3 | New | 41.9 | 9.9; 18.0; 15.7 | 51 | 44.7 |
| Medians | New ÷ old | 1.23 | 1.22; 1.39; 1.32 | 0.40 | 0.49 |

No run had a failed request, a refusal or a wrong answer. Each made the least number of moves, 10,500, and abandoned none.

- **The cluster is even in half the time,** and writes before and after the moves are faster in every pair.
- **These runs do not show that write p99 during the moves has halved.** The ratio of 0.47 rests on two disturbed runs of 0.2.0: the host withheld 55 and 311 s, and the report put 38 slow seconds of the first down to a busy disk.
  Against its quiet run, 12.5 ms, the new runs are 0.86, 1.10 and 1.07, while moving twice as fast. The p50 misses its target of 0.5 either way: 0.67 by medians, and 0.81 to 0.92 against the quiet run.
- **A request costs more CPU in every pair,** by 14%, 19% and 29%, where the target is 15% less. No profile was taken.
- **Read p99 during the moves is worse than in the quiet old run,** 5.3 to 6.7 ms against 4.2. The load shared the nodes' cores, and its lag, which is in every figure, rose by about as much.
- **Every run missed some of its own limits.** All three new runs missed 12 ms for the worst 10 s (13.1, 18.4, 17.9) and 20 ms for p99.9 (21.0, 23.2, 21.6), and two missed 12 ms on the hot range (14.2 in both).
  The old runs missed the first (66.6, 39.2, 14.5) and the last (49.2, 29.6, 12.6). Two also missed p99.9 (69.1, 43.8), and 1.4 for during ÷ the greater of before and after (3.14, 1.92).
  That ratio was 1.19, 1.32 and 1.34 in the new runs, against a target of 1.3.
