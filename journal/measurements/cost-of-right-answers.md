# What the fixes for 0.3.0 cost

Does the main job still get every answer right at `6500f55b`, and what did the fixes since release 0.2.0 (`292dc0cd`) cost it?

**Every answer was right and no request failed at `6500f55b`, but no run of either commit kept all the limits.** The quiet runs show no cost in CPU, reads, write p50 or the time until even.
**The cost in write p99 is not known:** the host disturbed half of the runs, and the two quiet runs of `6500f55b` disagree.

## Method
The two commits ran in turn, three times each and 0.2.0 first, with no warm-up. The machine was a fresh cloud VM of 32 cores (AMD EPYC) and 128 GiB. It ran nothing else, but its host had other guests.

    go build -buildvcs=false -o . ./cmd/...
    sync; ./drover-lab bench grow --short --report-only --json --seed $(date +%s)

Each run grows 6 nodes to 10 under 50,000 writes and 187,500 reads a second, checks every answer, reads all data back and compares the replicas. Each commit ran its own benchmark.
That of `6500f55b` starts the nodes with `--own-machine`, so its reads are vouched for or confirmed as in a real cluster.
"Withheld" is the growth of `steal` in `/proc/stat` over the whole run, which had 10,600 to 14,000 core-seconds. No run was repeated or left out.

## The runs
Runs 1, 3 and 5 are of 0.2.0, and runs 2, 4 and 6 of `6500f55b`. The last column is the median of `6500f55b` over that of 0.2.0. Times are in ms unless marked.

| | 0.2.0: run 1 | 3 | 5 | `6500f55b`: run 2 | 4 | 6 | Ratio |
|---|---|---|---|---|---|---|---|
| Seed | 1799416245 | 1799417072 | 1799417761 | 1799416683 | 1799417428 | 1799418095 | |
| **Core-seconds withheld** | **1,461** | **1,526** | 6 | **1,467** | 52 | 8 | |
| Exit code | 0 | 0 | 0 | 0 | 0 | 0 | |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 | |
| Failed requests | 0 | **2,136** | 0 | 0 | 0 | 0 | |
| Refusals that the load retried | 39,821 | 542,299 | 0 | 0 | 0 | 0 | |
| Seconds until even | 130 | 93.2 | 89.5 | 106 | 89.6 | 90.6 | 0.97 |
| Moves (the least is 10,500) | 10,500 | 10,500 | 10,500 | 10,500 | 10,500 | 10,500 | 1 |
| Write p50 before | 8.45 | 21.5 | 4.67 | 6.4 | 4.32 | 4.67 | 0.55 |
| Write p99 before | 23.2 | 848 | 9.73 | 21.2 | 8.7 | 13.4 | 0.58 |
| Read p99 before | 8.1 | 836 | 3.9 | 6.72 | 3.7 | 3.73 | 0.46 |
| Longest stall before | 62.2 | 3,963 | 26.2 | 46.6 | 29.2 | 39.7 | 0.64 |
| Write p50 during | 19.1 | 8.38 | 5.63 | 14.3 | 5.5 | 5.86 | 0.70 |
| Write p99 during | 167 | 39.9 | 12.7 | 53 | 13.0 | 31.6 | 0.79 |
| Read p99 during | 133 | 7.23 | 4.35 | 21.8 | 4.29 | 4.22 | 0.59 |
| Longest stall during | 1,684 | 306 | 44.4 | 223 | 30.2 | 128 | 0.42 |
| CPU for a request, µs | 36.8 | 35.8 | 32.4 | 36.0 | 31.2 | 32.6 | 0.91 |
| Longest bare sync | 31.3 | 203 | 24.6 | 23.7 | 12.9 | 60 | |

The limits that each run missed. A dash is a limit that was kept. Without `--report-only`, all six would have exited with an error.

| Figure | Limit | 0.2.0: run 1 | 3 | 5 | `6500f55b`: run 2 | 4 | 6 |
|---|---|---|---|---|---|---|---|
| Failed requests | 0 | - | 2,136 | - | - | - | - |
| Write p99 during ÷ before | 1.4 | 7.2 | - | - | 2.5 | 1.49 | 2.36 |
| Longest stall | 250 | 1,684 | 306 | - | - | - | - |
| Seconds until even | 100 | 130 | - | - | 106 | - | - |
| Write p99 in the first 30 s ÷ before | 2 | - | - | 3.81 | - | - | - |
| Write p99 in the worst 10 s | 12 | 303 | 203 | 16.5 | 132 | 17.7 | 65.3 |
| Write p99 on the hot range | 12 | 424 | 45.3 | 12.6 | 67.1 | 13.2 | 34.3 |
| Write p99.9 | 20 | 342 | 217 | 20.6 | 134 | - | 72.7 |

The first failure of run 3 was a refusal as overload, marked as not applied. That run kept the ratio of during to before only because its "before" was so bad.

## What follows
- **No wrong answer showed** in any run, and no replicas differed. Porcupine checked 217,000 to 233,000 operations in each run of `6500f55b`. This load injects no fault, so it says nothing of what the fixes do under faults.
- **The ratios are no gain.** The host withheld a tenth or more of the cores' time in two runs of 0.2.0 and in one of `6500f55b`. So the medians set a disturbed run against a quiet one.
- **Runs 4 and 6 against run 5 are the fairest comparison.** CPU for a request is 0.96 and 1.01 times that of 0.2.0, write p50 during the growth 0.98 and 1.04 times, read p99 during it 0.99 and 0.97 times,
  and the time until even 1.00 and 1.01 times. That rests on one run of 0.2.0, so a cost of a few percent would not show. Run 5 does agree with the [earlier runs of `5e5ccad`](cost-of-the-fixes.md#with-stamps), on another VM.

## What does not
- **That write p99 is unchanged.** During the growth it was 1.02 times that of run 5 in run 4, and 2.5 times in run 6, from which the host withheld almost nothing.
  In run 6 a bare sync took up to 60 ms, and the report puts 8 of its 16 slow seconds down to `outside`, 7 to `disk busy` and 1 to `drover`. That points at the disk, but it is an inference, and a busy disk may be Drover's own doing.
  `6500f55b` missed the limit on during ÷ before in all three runs, and the quiet run of 0.2.0 kept it, at 1.31.
- **That `6500f55b` bears a starved machine better.** Run 2 had no refusal where runs 1 and 3 had many, with as much withheld in all, but how that time fell within each run was not recorded.
- **What any one fix costs,** or what they cost through the Redis port, at the peak rate, or over a real network.

To settle write p99 takes three quiet runs of each commit, with `series.csv` kept.
