# The figures of 0.1.0 and 0.2.0

This was the manual's page of performance until 0.3.0. Its runs are all of earlier commits, and "now" and "today" mean their time. [docs/performance.md](../../docs/performance.md) has the current figures.

The main job is growing the cluster under load, and the number that matters is write p99 during the moves.
[How it is measured](../../docs/internals/benchmark.md). Times are in ms unless marked.

## Read these first
- **Runs before the log synced its mark** took one sync for a batch, where it now takes two. That [costs a quarter or more of the write rate](../bugs/last-batch-rots.md) with few callers, and less with thousands.
- **Ranges are small in the main runs:** 0.6 MB in `grow` and 2.6 MB in `full`, where the default is 256 MB. Only `flood` and `chase` move ranges of that size.
- **Up to `054a3ef`, the load was cheaper than a user's.** It called `router.Queue`, which batched sends and was not public. Through that commit's public client,
  the nodes used 13% more CPU. `bench` now uses the public client.
- **"Before" includes the cold start** in every run up to `054a3ef`, which flatters the ratio of during to before. The 0.94 of `full`'s seed 5 is 1.18
  against its last steady minute. `bench` now takes the last minute as "before", and reports the first half minute apart.
- **The best run of `full` had hand-picked machines:** the 9 most starved of 103 were left out.
- **Most of these runs would miss one of today's limits,** which are below. In the older tables, "Must" is the limit of that time, and **bold** figures miss it.

## The limits
`bench` lists the limits that a run misses, and exits with an error. With `--report-only` it lists them and exits 0, unless an answer was wrong.
Every run must also get even, and fail no request outside a deliberate fault. The limits assume a run's full size, on an idle machine of 32 cores.

| Run | Figure | Limit |
|---|---|---|
| `grow`, `full`, `flood`, `deep`, `shrink` | Write p99 during ÷ before (on one machine, ÷ the greater of before and after) | 1.4 |
| `grow`, without TLS, the Redis port or `--mix` | Write p99 in the worst 10 s, and on the hot range | 12 |
| The same | Write p99.9 | 20 |
| `grow`, `chase`, `shrink`, a graceful restart in `failover` | Longest stall | 250 |
| `full`, `flood`, `deep` | Longest stall | 2,000 |
| `grow` | Write p99 in the first 30 s of load ÷ before | 2 |
| `grow` | Time until even | 100 s |
| `full` | Time until even | 240 s |
| `grow`, `full`, `flood` | Time for the last tenth of the moves ÷ until even, if that is 30 s or more | 1/3 |
| `relief` | Requests on the least and the most busy node ÷ the mean, when even | 0.8 to 1.2 |
| `relief` | Time until the new nodes have half their share of requests ÷ until even | 0.25 |
| `grow`, `full`, `relief` | Moves ÷ the least possible | 1.05 |
| `grow`, `full` | Further moves after even | 1% |
| `flood` | Rate into a new node | at least 70 MB/s |
| `deep` | Read p99, before and during | 40 |
| `deep` | Requests refused | 0 |
| `deep` | Rate into a new node | at least 50 MB/s |
| `chase` | Snapshots for each moved replica | 1 |
| `chase` | Retained log | 1 GB |
| `chase` | Write p99 on the hot range | 8 |
| `hotkey` | Other keys' write p99 with the counter ÷ without it | 1.5 |
| `failover` | Write p99 in the minute after a graceful restart ÷ before | 1.5 |
| `failover` | Time until every range of a killed, paused or cut-off node answers | 2 s |
| `surge` | Share of the peak still answered | at least 85% |
| `surge` | p99 of the attempts that are answered | 500 |
| `surge` | Writes that end as unknown; elections before the join | 0 |
| `surge` | Time until p99 is normal again | 3 s |
| `surge` | Memory ÷ `--memory` | 1.25 |
| `idle` | CPU of a node | 2% |
| `idle` | Memory of a replica | 10 KB |
| `idle` | Messages ÷ those with a tenth of the ranges | 1.1 |
| `peak` | Writes ÷ etcd's, with 1,024 callers | at least 2.5 |
| `peak` | Writes ÷ etcd's, at the best step | at least 15 |
| `peak` | CPU for a write; a lone caller's write p50; its p99, each ÷ Valkey's with three copies and synced writes | at most 1; 1; 1.5 |
| `peak` | Reads ÷ etcd's | at least 13 |

## grow
6 → 10 nodes on one 32-core VM: 8,750 ranges, 5 GB, 50,000 writes and 187,500 reads a second, every answer checked.

    tools/floor/local.sh 6 50000 187500 8 && drover-lab bench grow --short --report-only --seed N

### Since nodes work in rounds
Three runs of each commit, in turns, with seeds 1 to 3, on a VM that ran nothing else (`tools/compare/grow.sh`). Both are measured over the same windows. The load of `054a3ef` used its
internal batching call, and that of `6b3835f` the public client. No request failed. In this first of four comparisons, **the CPU was halved, and write p99 had hardly moved.** [Why](../decisions/rounds.md#against-054a3ef).

| Figure | `054a3ef` | `6b3835f` | Ratio of the medians | Must |
|---|---|---|---|---|
| **Write p99 during** | 15.4, 11.1, 10.6 | 9.7, 10.2, 10.8 | 0.92 | **0.6: missed** |
| **The nodes' CPU for a request, µs** | 68.3, 67.2, 66.7 | 32.4, 33.2, 33.1 | 0.49 | 0.5 |
| Write p99 before | 8.6, 7.9, 7.5 | 7.4, 7.6, 7.6 | 0.95 | |
| Write p99 in the first 30 s | 16.1, 7.7, 19.3 | 73.7, 20.4, 7.1 | 1.27 | **Twice "before": missed in two runs** |
| Write p99 in the worst 10 s | 20.1, 15.4, 13.8 | 12.1, 13.7, 13.5 | 0.88 | **12: missed in all** |
| Write p99 on the hot range | 16.6, 11.3, 10.8 | 9.7, 10.4, 10.9 | 0.92 | 12 |
| Write p99.9 during | 27.1, 17.7, 16.8 | 14.0, 17.5, 15.9 | 0.90 | 20 |
| Read p99 during | 8.6, 5.8, 5.6 | 4.0, 4.1, 4.4 | 0.70 | |
| Longest stall | 80, 62, 50 | 34, 55, 42 | 0.68 | 250 |
| Time until even, s | 112, 120, 122 | 92, 97, 99 | 0.81 | 100 |

The third run of `6b3835f` also missed the limit for during ÷ before, with 1.43.

The comparison was repeated at `e70ef89`, which has the measure of slow nodes, admission control and the new pace. That VM was noisier, and the first pair of runs was the worst for both commits.
No request failed. **Both limits are missed: write p99 narrowly, and the CPU because it had risen by 8 µs.**

| Figure | `054a3ef` | `e70ef89` | Ratio of the medians | Must |
|---|---|---|---|---|
| **Write p99 during** | 36.1, 20.0, 18.3 | 16.6, 12.2, 11.3 | 0.61 | **0.6: missed** |
| **The nodes' CPU for a request, µs** | 68.1, 67.7, 69.7 | 42.0, 41.4, 40.1 | 0.61 | **0.5: missed** |
| Write p99 before | 11.5, 10.9, 10.0 | 15.2, 9.6, 9.8 | 0.90 | |
| Write p99 in the first 30 s | 40.2, 12.4, 30.8 | 13.6, 10.1, 9.6 | 0.33 | Twice "before" |
| Write p99 in the worst 10 s | 53.2, 25.1, 22.5 | 20.0, 14.0, 13.2 | 0.56 | **12: missed in all** |
| Write p99 on the hot range | 37.6, 20.1, 18.8 | 17.2, 12.0, 11.5 | 0.60 | **12: missed in one run** |
| Write p99.9 during | 58.6, 30.2, 27.8 | 23.6, 17.3, 16.5 | 0.57 | **20: missed in one run** |
| Read p99 during | 17.2, 9.0, 8.5 | 6.5, 5.2, 5.0 | 0.57 | |
| Longest stall | 133, 92, 65 | 59, 34, 38 | 0.41 | 250 |
| Time until even, s | 116, 102, 119 | 90, 90, 90 | 0.77 | 100 |

The third comparison is of `1982808`, after [some of that CPU was won back](cpu-budget.md). No request failed. **Both limits are still missed.**
The host withheld the VM's cores during the first run of `054a3ef`, so that run says nothing about the code. The first run of `1982808` had four bad seconds before the growth, with a write p99 of up to 836.
A bare sync took up to 170 then, and the report blames the two worst seconds on Drover.

| Figure | `054a3ef` | `1982808` | Ratio of the medians | Must |
|---|---|---|---|---|
| **Write p99 during** | 2,261, 11.6, 11.9 | 9.7, 10.6, 9.7 | 0.82 | **0.6: missed** |
| **The nodes' CPU for a request, µs** | 53.8, 68.0, 66.5 | 34.7, 35.6, 33.0 | 0.52 | **0.5: missed** |
| Write p99 before | 44.0, 12.7, 8.0 | 121, 8.8, 8.1 | 0.70 | |
| Write p99 in the first 30 s | 121, 29.4, 19.2 | 220, 22.1, 10.3 | 0.75 | **Twice "before": missed in one run, and met in another only by its bad "before"** |
| Write p99 in the worst 10 s | 2,425, 15.4, 18.3 | 11.8, 13.4, 11.6 | 0.64 | **12: missed in one run** |
| Write p99 on the hot range | 2,245, 12.2, 12.9 | 9.7, 10.9, 10.0 | 0.77 | 12 |
| Write p99.9 during | 2,408, 23.7, 24.6 | 13.9, 22.7, 21.5 | 0.87 | **20: missed in two runs** |
| Read p99 during | 2,228, 5.7, 6.1 | 4.4, 4.5, 4.3 | 0.73 | |
| Longest stall | 2,436, 95, 57 | 40, 39, 37 | 0.41 | 250 |
| Time until even, s | 124, 93, 128 | 90, 90, 89 | 0.72 | 100 |

The latest comparison is of `45825c6`, which has [huge pages for the heap](../decisions/huge-pages.md) and [spreads fewer rounds](tail-trials.md), with seeds 41 to 43.
No request failed. **The limit for CPU is met, and that for write p99 is still missed.** Each run of `45825c6` also had 10 to 14 slow seconds, in the worst of which a bare sync took 14 to 68.

| Figure | `054a3ef` | `45825c6` | Ratio of the medians | Must |
|---|---|---|---|---|
| **Write p99 during** | 13.2, 10.8, 12.0 | 9.0, 9.0, 10.4 | 0.75 | **0.6: missed** |
| **The nodes' CPU for a request, µs** | 68.4, 66.6, 68.0 | 31.2, 30.9, 32.3 | 0.46 | 0.5 |
| Write p99 before | 7.7, 7.4, 8.6 | 7.7, 7.6, 7.7 | 0.99 | |
| Write p99 in the first 30 s | 15.8, 13.1, 11.8 | 29.6, 17.4, 23.4 | 1.79 | **Twice "before": missed in all** |
| Write p99 in the worst 10 s | 16.2, 14.0, 16.0 | 10.1, 10.6, 15.1 | 0.66 | **12: missed in one run** |
| Write p99 on the hot range | 15.2, 11.0, 12.6 | 8.8, 8.7, 10.4 | 0.70 | 12 |
| Write p99.9 during | 21.1, 18.2, 18.4 | 12.9, 14.8, 16.6 | 0.80 | 20 |
| Read p99 during | 7.3, 5.9, 5.9 | 4.2, 4.2, 4.3 | 0.70 | |
| Longest stall | 73, 57, 55 | 37, 46, 49 | 0.81 | 250 |
| Time until even, s | 113, 111, 85 | 90, 90, 90 | 0.81 | 100 |

On the development VM, which is faster and had other work, one run of `054a3ef` had a write p99 of 5.1 during the moves. Three whole runs of builds near `6b3835f` had 1,712, 586 and 208,
and the last two failed 72,821 and 13,173 requests. The machine's disk stood still for seconds in each, and [we have not shown that Drover did not cause that](../decisions/rounds.md#what-went-wrong).

On 4-core cloud VMs, 12 → 20, one run each: write p99 during was 184 for `054a3ef` and 75 for `6b3835f`, with 1.93 and 1.41 cores a node. [Details](../decisions/rounds.md#on-machines-of-4-cores).

[The other runs since rounds](#the-other-runs-since-rounds) has the Redis port, TLS, `hotkey`, `chase`, `shrink`, `idle` and `peak`.

### Up to `054a3ef`
Every set of runs is here, oldest first. Only the first commit failed requests (174,098 in one run). It was not keeping up, and its load generator was costlier.

| Commit | Runs | Write p99 before, median | Write p99 during, median | Write p99 during, worst | Longest time until even, s | Note |
|---|---|---|---|---|---|---|
| `b36884d` | 3 | 848 | 328 | 709 | 94 | |
| `d87213d` | 3 | 8.6 | 10.6 | 14.0 | 104 | In turns with the row above |
| `b36884d` | 3 | 872 | 338 | 3,604 | 84 | |
| `19d9853` | 3 | 8.4 | 10.6 | 11.5 | 117 | In turns with the row above |
| `a4abce5` | 3 | 16.5 | 21.9 | 26.1 | 107 | The host took much of the cores |
| `7665ca7` | 3 | 11.1 | 22.8 | 610 | 120 | In turns with the row above. In the worst run, the load generator was 565 ms late |
| `a4abce5` | 3 | 19.3 | 11.5 | 23.7 | 104 | One run had 362 before the moves |
| `8b07c10` | 3 | 7.7 | 11.1 | 27.9 | 106 | In turns with the row above |
| `054a3ef` | 5 | not recorded | 9.0 | 393 | 92 | An independent check. One run had 274 before the moves |
| `054a3ef` | 5 | 7.7 to 8.6 | 13.0 to 15.7 | 15.7 | 132 | The same check, on another machine, with a `sync` before each run |

Two more runs, on yet another machine, gave 6.2 and 7.1 during the moves.
The bad spells probably come from the kernel's late write-back of an earlier build or copy: that reproduces them, and the runs after a `sync` had none.
Those runs are steady, but in them **the moves nearly double write p99.** A noisy "before" also loosens the pace of the moves, which is how one run was even in 27 s.

In detail, the three runs of `19d9853`:

| Figure | Median | Worst |
|---|---|---|
| Write p99 during ÷ before | 1.26 | 1.31 |
| Write p99 during ÷ the floor's | 4.4 | 4.5 |
| Read p99 during ÷ the floor's | 5.1 | 5.2 |
| Write p99 in the worst 10 s | 11.8 | 14.5 |
| Write p99 on the hot range | 10.4 | 11.7 |
| Write p99.9 | 17.0 | 17.8 |
| Longest stall | 54 | 63 |
| Time until even, s | 102 | 117 |
| Busiest node's CPU ÷ the mean, while moving | 1.24 | 1.25 |
| Moves ÷ the least possible | 1.00 | 1.00 |

**TLS.** In one pair of shorter runs at `5286a3b`, write p99 during the moves was 18.0 without TLS and 20.5 with it.

## full
48 → 80 cloud VMs: 70,000 ranges, 181 GB, 400,000 writes and 1,500,000 reads a second. These are all the runs without faults. [Details](full-size.md).

| | Seed 1 | Seed 3 | Seed 4 | Seed 5 | Independent check |
|---|---|---|---|---|---|
| Commit | `7ac4dbb` | `19d9853` | `19d9853` | `7665ca7` | `054a3ef` |
| A node's cores | 6 | 8 | 8 | 8 | 8 |
| Nodes' machines hand-picked | no | no | no | yes | no |
| Write p99 in the last minute before | 23.6 | 32.8 | 99.3 | 20.2 | not recorded |
| Write p99 during | 26.1 | 25.7 | 32.6 | 23.9 | 44 |
| The floor's write p99 | 11.8 | 11.9 | 12.8 | 13.9 | 25 |
| Longest stall before the join | 1,033 | 3,295 | 19,110 | 455 | 2,300 |
| Longest stall during | 1,823 | 1,082 | 3,288 | 206 | 600 |
| Time until even, s | 348, with the load off | 260 | 124 | 197 | 292 |
| Failed requests | 0 | 0 | 10,009 | 0 | 0 |

The independent check tried one setting of the floor; the others took the best of several.

## An independent check
An independent check ran Drover at `054a3ef`, on machines as they came and with workloads that it had not seen. In 742 million checked requests it found no wrong answer.
It did find these, each in one or a few runs.

| Trial | What happened |
|---|---|
| In `full`, once even, 8 nodes of 80 were confined to one core each for 40 s | 560,448 requests failed, p99 was 10 s, and one range took no write for 38 s |
| A few busy counters, pipelined through the Redis port, where a write takes 12 ms | Write p99 was over 10 s and 1.2 million requests failed, with half the cores idle. A connection's writes to one key went one at a time. [They are now pipelined](../decisions/pipelining.md) |
| Four nodes joined five that were overloaded through the Redis port | For 100 s p99 was over 10 s. A million requests failed, and 189,000 writes ended as `UNKNOWN`. It recovered |
| Six nodes grew to eight, with small busy records beside large cold ones | The cluster was even, but a new node served 2,700 or 3,900 reads a second and an old one 13,000. [Even now includes requests](../decisions/even-requests.md) |
| `flood` | A new node took in 38 MB/s |
| Data four times memory, at `grow`'s rates | No request failed. Read p99 was 360 ms on one cluster, and 19 to 27 ms on one with faster disks |
| Ten graceful restarts, under load through the Redis port | Each stalled writes for about a second, and 923 commands in flight broke |
| A growth under time-ordered inserts, through the Redis port | Write p99 rose from 7.7 to 28 ms |

## The other runs since rounds
Each figure is of **one run** with `--short`, on a VM of 32 cores that ran nothing else. The two commits had different VMs. **Bold** figures miss their limit. No answer was wrong.
[The journal](after-rounds.md) has the causes, and [results/after-rounds.json](results/after-rounds.json) the main fields of the reports.

| Run | Figure | Must | `7da2abb` | `bde4ffa` |
|---|---|---|---|---|
| `grow` | Write p99 before; during | | 8.0; 9.9 | 8.3; **30.6**, with a busy disk in 37 of the seconds |
| | CPU for a request, µs | | 34.3 | 37.8 |
| `grow --frontend redis` | Write p99 before; during | | 15.0; 1,769 | 15.3; 54.8 |
| | ÷ native: write p99 during; CPU | 1.5; 1.3 | **178; 2.0** | **1.8; 1.85** |
| | Failed requests; longest stall | 0; 250 | **73; 2,646** | 0; **262** |
| `grow --tls` | ÷ without: write p99 during; CPU | 1.3; 1.3 | 1.12; 1.00 | |
| | Write p99 during ÷ before; in the first 30 s ÷ before | 1.4; 2 | **1.45; 2.4** | |
| `chase` | Snapshots a replica; log kept; hot range's p99; stall | 1; 1 GB; 8; 250 | 1; 616 MB; 7.1; 18 | |
| `shrink` | Write p99 during ÷ before; the drain's longest stall | 1.4; 250 | 1.34; 83 | |
| `idle` | CPU of a node | 2% | **3.97%** | **2.37%** |
| | Memory of a replica; messages ÷ at 7,000 ranges | 10 KB; 1.1 | 8.8 KB; 1.00 | 8.9 KB; 1.00 |
| `peak` | Writes ÷ etcd's: with 1,024 callers; at the best step | 2.5; 5 | **2.3**; 9.2 | 2.6; 10.1 |
| | Reads ÷ etcd's | 13 | 18.8 | 26 |
| | The best rates a second: writes; reads | | 371,000; 1.9 million | 413,000; 2.35 million |

A second run of `bde4ffa` with 1,024 callers, without etcd beside it, would have given 2.4. So that limit is not safely met.

**`hotkey`** ran twice on 6 cloud VMs of 8 cores, near `31ebe43` and `c48ec60`. Three load machines had 24 connections each, and one of them sent the counter's commands too.
The other keys' write p99 was 31.6 and 29.1 without the counter, and 19.7 and 17.7 with it. On the counter's own connections it was 30.0 and 28.7, and then 19.6 and 17.2.
The counter's increments had a p99 of 20.6 and 19.5, and no request failed. The limit of 1.5 is met, but the ratio flatters: "without" began only 25 s after a cold start.
A later minute without the counter, on the second cluster, had 21.6, which makes the ratio 0.8.

## flood
6 → 10 cloud VMs of 4 cores, with ranges of 256 MB, and capped disks, links and memory. **No run has met all of today's limits.** Each row is one run, and **bold** figures miss.

| Build | Write p99 before | During | Ratio (1.4) | MB/s into a new node, until first even | Until it stayed even for a minute (70) |
|---|---|---|---|---|---|
| [`5477b2b`](../decisions/pacing.md#large-ranges-flood) | 11.4 | 14.8 | 1.30 | Not recorded | **59**, for half a minute |
| `edb979f`, stopped early | | | | Not recorded | **Never** |
| `edb979f` | 18.6 | 30.7 | **1.65** | Not recorded | **56** |
| [With leaders kept even around a slow node](../decisions/slow-nodes.md#keeping-the-other-nodes-even) | 34.8 | 90.6 | **2.6** | 62 | **Never** |
| The same, with one more change | 43.0 | 97.8 | **2.3** | 57 | **Never** |
| [`a41e1fe` with a cheaper sender, since removed](flood.md#a-cheaper-sender) | 14.7 | 36.4 | **2.5** | 72 | **Never** |

## deep
6 → 10 cloud VMs of 8 cores, with four times as much data as memory. Each row is one run, and **bold** figures miss. [The journal](../decisions/deep.md) has all runs.

| Reads | Rate | Read p99 before; during (40) | Refused (0) | MB/s into a new node (50) |
|---|---|---|---|---|
| As the disks are, at `db27d30` | Full | 14.5; 12.3 | 0 | 63.5 |
| 300 µs slower, at `ad90f2d` | Full | **10,000** | **22 million** | **About 10** |
| 300 µs slower, at `620a6d7`, with nodes kept off the core of the disk's interrupts; stopped half way | **60%** | **51.5; 47.4** | 0 | **About 35** |
| The same, with snapshots read in windows | **60%** | 29.6; 22.0 | 0 | 61 |

The last run finished its moves, but never stayed even for a minute. The VMs' disks were faster in it than in the one above. At the full rate its VMs refused requests before any node had joined.

One node by itself, on a quiet VM, held its full rate with slow reads on about five cores. [CPU is the bound](../decisions/deep.md#what-bounds-slow-reads).

## The other runs
These are of the design before rounds.
`drover-lab bench RUN --short` on 32 cores, and one run, unless it says otherwise.

| Run | Figure | Must | Baseline | Later |
|---|---|---|---|---|
| [`grow --frontend redis`](../decisions/metronome.md), three runs at `ea08845` | Write p99 before; during; ratio | ≤ 1.5 | | 22.8 (35.8); 65 (154); **2.9 (4.3)**. No request failed |
| The same with `--scale 0.5`, at `f7247c6` | | ≤ 1.5 | | 6.6 (7.8); 11.8 (13.6); **1.75 (1.86)** |
| That with `--mix --before 30s`, at `000da06` | The same, for the small writes | | | 7.6; 11.0; 1.44 |
| `grow --mix --bytes 2GiB --before 30s` at `5f9b254` | The same, for the small writes | | | 8.4; 13.2; 1.58 |
| `full` with five faults, at `85affff` | Failed requests; slowest request, s; until even, s | 0; 5; | | 0; 1.8; 267 |
| The same at 6 → 10 | | | | **Never even** at `7665ca7`, by a [bug](../bugs/early-bugs.md). After its fix: 0; 1.5; 167 |
| [Growth pays](rehearsal.md), 9 → 15 VMs at `7665ca7` | Highest rate after ÷ before | ≥ 1.4 | | 1.75, with steps close to the limit on both sides. Earlier, on 15 → 25: over 1.41 |
| [`flood`](flood.md), 10 cloud VMs | During ÷ before | ≤ 1.5 | **1.59 (1.84)** | 1.27 at `aeb47df` |
| | MB/s into a new node | ≥ 50 | 55 (**47**) | 72; a build just before it had **35** |
| `chase` | Snapshots a replica; log kept; p99 | ≤ 2; 1 GB; 20 | 1; 476 MB; 6.8 (7.9) | 1; 588 MB; 3.9 at `000da06` |
| `shrink` at `000da06` | During ÷ before; stall | ≤ 1.5; 500 | **3.3 (8.0); 1,286 (1,435)** | 1.38; 78. Three runs at `899f001`: 1.21 (1.34); 91 (**1,339**), when the [kill that follows](test-changes.md) could count against the drain |
| `failover` at `95a8028` | Until all answer, s: kill; pause; cut; kill of the hot leader | ≤ 2 | | 1.40; 1.68; 1.73; 1.53. Idle: 1.1 to 1.2 |
| | A slow disk, until p99 is back; snapshots; failed requests | ≤ 15 s; 0; 0 | | under 1 s; 0; 0 |
| [`failover`](../decisions/restarts.md) at `c4c48c7` and scale 0.4, on 8-core VMs | A graceful restart: stall; p99 after ÷ before. Until all answer after a fault, s | ≤ 250; 1.5; 2 | | 70 (71); 0.89 (1.02); 1.1 to 1.5. Two runs at `c48ec60`: 81, 63; 1.28, **1.78** |
| `idle`, 70,000 ranges | CPU a node; memory a replica; messages ÷ at 7,000 | ≤ 5%; 16 KB; 1.1 | | 1.4%; 7.7 KB; 1.01 at `a1d0d56` |
| | Creating them, and spreading them; restarting a node | ≤ 120 s; 5 s | | 34 s; 0.27 s |
| [`peak`](etcd.md), three runs | Writes ÷ etcd's | ≥ 3 | | 3.34 (3.05): 107,000 to 123,000 a second. One more at `000da06`: 3.58 |
| | Reads ÷ etcd's | ≥ 5 | | 14.8 (14.7): 1.27 million a second; and 18 |
| [`overload`](../decisions/overload.md), two runs | Peak kept at twice the peak; recovery; elections | ≥ 80%; ; 0 | | 100% at `e67c66e`, 86% at `000da06`; 1 s; 0 |
| [`surge`](../decisions/admission.md), 3 → 4 nodes on 8-core VMs at `13b0787`, three runs | Natively at 1.6 times: answers ÷ the peak; p99 of those | ≥ 85%; 500 | | 87% (**82%**); **1,065 (1,409)**. No request failed |
| | Natively at ten times: the same | ≥ 85%; 500 | | **73% (57%)**; **5,210 (7,209)**, with the load generator behind |
| | Through the Redis port at 1.6 times: the same | ≥ 85%; 500 | | 91% (**70%**); 291 (346) |
| [`surge`](../decisions/admission.md#a-way-round-the-credit), the same at `a56fd5d`, with two writes to each read, three runs | Natively at 1.6 times: answers ÷ the peak; p99 of those | ≥ 85%; 500 | | 102% (101%); 332 (362). No write ended as unknown |
| | Natively at ten times: the same | ≥ 85%; 500 | | **60% (54%)**; 455 (**610**) |
| | Until p99 is normal again, s | ≤ 3 | | **4 (5)** |
| | With the usual mix, one run, at 1.6 times: the same as above | ≥ 85%; 500 | | 86%; **5,767**, with the load generator as far behind |
| [`surge`](../decisions/many-clients.md#surge-after-these-changes), 3 → 4 nodes on 8 cores of a busy machine, three native runs that differ in build and mix | At 1.6 times: answers ÷ the peak; p99 of those | ≥ 85%; 500 | | 106% (**38%**); **606 (2,073)**. No write ended as unknown |
| | At ten times: the same | ≥ 85%; 500 | | 121% (**60%**); **635 (4,129)** |
| | One run through the Redis port, at 1.6 times: the same | ≥ 85%; 500 | | 96%; **664** |
| [`starve`](../decisions/slow-nodes.md#a-starved-node-and-its-clients) by hand on 6 VMs of 4 cores at the full rates, three stops of 90% | Longest stall; failed requests | ≤ 2,000; 0 | **4,804 (4,872)**; 0 | **2,227 (2,308)**; 0 |
| [`starve`](../decisions/shunning-on-suspicion.md#bench-starve-and-bench-failover) at about `296de17` and a quarter of the rates, on 8 cores. Two runs, neither with all faults | Longest stall; failed requests; until p99 is back, s | ≤ 2,000; 0; 5 | | 1,270; 0; 5 in the worse run |
| [`failover`](../decisions/shunning-on-suspicion.md#bench-starve-and-bench-failover) just before `296de17`, with all ranges and 0.4 of the rates, on one saturated 8-core VM | Until all answer, s: kill; pause; cut; kill of the hot leader | ≤ 2 | | **2.01**; 1.78; 1.65; **2.26**. Idle: 1.1 to 1.3 |
| [Planner](../decisions/placement.md), 1,000 nodes | CPU to plan 1.2 million moves | ≤ 10 min | | 17 s |
| [Control traffic](../decisions/control-plane.md), simulated | A node's, at 1,000 nodes ÷ at 80 | ≤ 2 | | 1.13 |

Drover's best rate of writes in `peak` takes 32,768 callers, some of whom are refused; with 1,024 it was only 1.2 to 1.3 times etcd's.
Since then the loop [uses several cores](../decisions/cores.md). In three runs each of `a4abce5` and `7665ca7`, without etcd, the best rate went from 165,000 (153,000) to 198,000 (190,000), and
with 1,024 callers from 53,000 to 89,000. At the best rate a write takes 48 µs of CPU where it took 34. Reads did not change.

## What is missed, and why
- **`grow`** has 0.75 of `054a3ef`'s write p99 during the moves, where the limit is 0.6. [What was tried](tail-trials.md). Its first half minute has two to four times the steady p99.
- **`flood`** more than doubles write p99, since a node's writes slow down while it sends snapshots. And a weak VM that keeps shedding and regaining its leaders keeps the cluster from staying even. [Details](flood.md#a-cheaper-sender).
- **Machines of 4 cores** do not hold the full rates yet. In the [latest run](rehearsal.md), 12 → 20, most nodes were called slow at once and passed their leaders round. 102,281 requests failed before the join, and write p99 during the moves was 7.3 times the floor's.
- **Growth pays** has not been run since `7665ca7`.
- **`deep` with slow reads** holds 60% of its rate, and not all of it. Gets that miss the caches take too much CPU for the weaker VMs. [Details](../decisions/deep.md#a-second-look-at-slow-reads).
- **A backup** may raise write p99 by 1.4 times. The median of nine runs is 1.13, but [two were over](../decisions/backup.md#measurements), at 1.45 and 1.63, on machines whose p99 varies as much without one.
- **The Redis port** doubles write p99, and takes 1.3 to 2 times the nodes' CPU. One machine with ten nodes and the load is then full. [Why](after-rounds.md#the-redis-port-is-not-as-good-as-native).
  [A second look](redis-and-idle.md) saved about 7% of that CPU at a quarter of the size, and has not been run at full size.
- **An idle node** takes 2.3% of a core, in [one run](redis-and-idle.md#an-idle-node) whose figure for memory was of no use.
- **`full` has met the limits of its time in one run only,** on hand-picked machines. While moving, the busiest node had 1.30 times the mean
  CPU (1.20 when even), and further moves were watched for one minute. In an earlier run a node that lost half its cores to its host failed requests.
- **One connection's Gets are served on one thread,** so a lone client can [outrun a node with cold caches](../decisions/cores.md).
- **`failover` has little to spare.** On a slow day it [failed three times](../decisions/overload.md), once with 210,775 requests. It has passed
  twice since the fix, and missed its 2 s by up to 0.26 s on a saturated VM. With two nodes starved for 8 s the cluster now recovers, and still fails some requests first.
- **The slowest new machine sets the time until even** at full size: nine tenths of the moves took 99 s, and the rest as long again.

## The trade-offs
| Question | Kept | The other, and how it did |
|---|---|---|
| [The log](../decisions/raft-log.md) | Recycled segments | A second Pebble: twice the p99 |
| [Reads](../decisions/reads.md) | Lease | Quorum, still an option: three times the median |
| [Leases and frozen clocks](../decisions/vouched-reads.md) | The asker vouches: no cost seen for the Go client. A Redis port [asks a peer for its clock](../decisions/redis-hop.md) before it reads a key that its own node leads | Confirming all: twice the CPU for a read |
| [Placement](../decisions/placement.md) | Few peers | Any three: p99 27.5 against 17.8 on 25 VMs |
| [Sending](../decisions/sending.md) | A round trip apart | At once: p99 37.9 against 28.0 on 25 VMs |
| [Moving data](../decisions/moving-data.md) | Ingested tables | Batches: the same p99, two thirds of the speed |
| [Values](../decisions/values.md) | Separated | Inline: nearly three times the disk's writes |

**By the number of ranges,** six nodes under the `grow` load take 62 µs a request with 1,000 ranges, 65 with 8,750, and 67
with 70,000 and three times the data. **After even,** a `grow` with a third of the data (`--before 20s --bytes 1.5GiB
--linger 5m`) made no move in five minutes. Its write p99 was 5.95 before, 9.09 during (**1.53** times) and 8.32 after: on one machine,
most of the rise is the cost of ten nodes, not of the moves.

`--mix` through the frontend has run only at half the size.

To repeat `full` or `flood` on your own machines, see [many-machines.md](../../docs/internals/many-machines.md).
