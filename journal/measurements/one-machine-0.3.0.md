# Release 0.3.0 on one machine

## Method
Each set of runs had a fresh cloud VM of 32 cores (AMD EPYC, 128 GiB, one disk with ext4) that ran nothing else. Each build ran its own `drover-lab`, after a `sync`, with no run to warm up. Release 0.2.0 is `292dc0cd`.
Every run that was started is here, or with the failures of [`surge`](../bugs/surge-meets-its-preloads-compactions.md) and [`crowd`](../bugs/a-crowd-outruns-its-cores.md). "Stolen" is the seconds of CPU that the host withheld during the whole run. **It was often large.**
Times are in ms unless marked. No run that reported had a wrong answer. Only these figures were kept, and not the runs' JSON.

## `grow`, beside 0.2.0

    drover-lab bench grow --short --before 20s --hold 15s --report-only --seed SEED

The new build is `ed2a3d03`, and also took `--load-cores 0`. The builds took turns, with seeds 501 to 503. No figures were kept for the time after the moves.

| Pair | Build | Stolen | Before: write p50; p99 | During: p50 | **p99** | The median second's p99 | Seconds over 20 | Read p99 | Longest stall | Until even, s | CPU for a request, µs | Failed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 3,513 | 19.5; 59.1 | 32.3 | 1,810 | 62.2 | 182 of 182 | 1,769 | 4,392 | Not in 180 | 34.7 | 22,336 |
| 1 | New | 993 | 6.30; 195 | 8.45 | 233 | 24.4 | 44 of 75 sampled | 224 | 365 | 102 | 34.9 | 0 |
| 2 | 0.2.0 | 4 | No report | | | | | | | | | |
| 2 | New | 0.4 | 2.98; 27.0 | 5.66 | 164 | 22.1 | 43 of 80 | 3.58 | 486 | 80 | 28.5 | 0 |
| 3 | 0.2.0 | 0.5 | 4.35; 34.6 | 4.48 | **9.6** | 8.8 | 1 of 91 | 3.70 | 43 | 91 | 30.2 | 0 |
| 3 | New | 0.4 | 2.96; 24.2 | 3.30 | **28.9** | 6.5 | 15 of 64 | 3.14 | 90 | 63 | 30.1 | 0 |

The second run of 0.2.0 showed no latencies in its last 90 s of growth, took 160 s to read back, and was ended by the script's time limit of 420 s. Why is not known.
The new build had no refusal, and made the least number of moves in every run.

- **Write p99 during the moves misses its target of half, and may be worse than 0.2.0's.** Only the third pair can be compared, and there it is 3.0 times. The p50 is 0.74 and the CPU 1.00, where the targets are 0.5 and 0.85.
- **The VM was unsteady even with no move:** "before" had a p99 of 24 or more in every run, where other VMs gave 6 to 13.
- In the last run all 15 slow seconds came in the first 20 of the moves. The other 44 had a p99 of 5 to 12, while the disk took up to 750 MB a second.
  That fits a spell of the host's, but also the start of the moves. [An earlier comparison](grow-beside-0.2.0.md) also had more slow seconds in the new build.

## `peak`, beside 0.2.0 and etcd

    GOMAXPROCS=12 drover-lab bench peak --short --ranges 8000 --callers 1,1024,4096,16384 --report-only --seed SEED

That gives each node or member 8 processors, and measures each step for 3 s. The seeds were 301 to 303, and the builds took turns. The new one is `27cf3404`, with the switches of `d1973a5f` all off. etcd ran within its runs.

| Pair | Store | Stolen | Most writes a second | CPU for each, µs | Their p99 | At 1,024 callers | At 4,096 | One caller: p50; p99 | Most reads a second |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.2.0 | 18 | 128,448 | 86.5 | 242 | 51,106 | 101,460 | 1.45; 2.61 | 1,083,620 |
| 1 | New | 22 | 269,674 | 56.3 | 136 | 110,074 | 183,076 | 0.95; 1.73 | 1,113,512 |
| 1 | etcd | | 52,359 | 244 | 72 | 52,359 | 51,335 | 1.28; 1.87 | 126,844 |
| 2 | 0.2.0 | 3 | 138,904 | 78.6 | 208 | 93,434 | 107,671 | 1.27; 2.54 | 1,108,284 |
| 2 | New | 4 | 274,684 | 55.0 | 138 | 112,133 | 184,827 | 0.96; 1.77 | 1,189,009 |
| 2 | etcd | | 51,906 | 257 | 85 | 51,906 | 51,374 | 1.50; 2.03 | 130,506 |
| 3 | 0.2.0 | 4 | 127,498 | 85.8 | 221 | 88,051 | 107,260 | 1.29; 2.48 | 1,242,501 |
| 3 | New | 1 | 280,159 | 54.0 | 134 | 115,584 | 184,539 | 0.86; 1.67 | 1,221,493 |
| 3 | etcd | | 53,541 | 251 | 88 | 53,541 | 52,713 | 1.45; 2.11 | 129,290 |

**By the medians, writes are 2.14 times 0.2.0's, where the target is 2.5, and 5.2 times etcd's, where it is 15.** Reads are 1.07 and 9.2 times.
No write of Drover's failed. etcd failed some from 4,096 callers on, and in two runs at 1,024 too. The form with 1,000 ranges was not run.

## `peak`, beside Valkey
The VM above had no Valkey, so `8b6994ce` ran beside Valkey 9.1.0 on another, with `--callers 1,4096,16384 --etcd none` and seeds 401 to 403. That host was busy. Each cell has Drover first.

| Stolen | Most writes a second | CPU for each there, µs | One caller's p50 | Its p99 |
|---|---|---|---|---|
| 32 | 197,533; 205,449 | 80.4; 19.6 | 0.93; 1.02 | 2.17; 1.75 |
| 94 | 149,975; 332,747 | 70.1; 15.2 | 1.14; 1.13 | 2.21; 1.90 |
| 104 | 238,575; 313,667 | 65.0; 15.6 | 1.09; 1.12 | 2.14; 1.89 |

**A write takes 4.1 to 4.6 times Valkey's CPU, where the target is 1.** A lone caller's p50 is 0.91, 1.01 and 0.97 of Valkey's (target 1), and its p99 1.24, 1.16 and 1.13 (1.5).

## Transactions
These followed the new build's three runs beside etcd, with under a second stolen. Both targets are met.

    go test ./internal/testing/e2e -run xxx -bench 'Commit$|Atomicity/^30ranges/hot' -benchtime 3s

| | Target | Runs |
|---|---|---|
| A commit across two ranges ÷ a put, p50 | At most 2.3 | 2.16, 2.17, 2.10 |
| Scripts a second on one key ÷ increments | At least 0.4 | 0.52, 0.52, 0.52 |

## `starve`
One run of `3fdec324`, with `--short --faults stop-50,stop-90,sync --victims old --before 20s --seed 103`, and 21 s stolen. The script's time limit interrupted it after 330 s, when the faults were over.
No request failed, and 94,777 attempts were refused.

| Fault | Longest stall (limit 2,000) | Until p99 is back, s (5) | Write p99: usual; in the fault |
|---|---|---|---|
| `stop-50` | 256 | 4 | 6.2; 8.6 |
| `stop-90` | **2,133** | **6** | 5.6; 182 |
| `sync` | 56 | 4 | 5.9; 7.5 |

## `failover`
**It failed.** One run of `3fdec324`, with `--short --before 30s --seed 104`, and 529 s stolen.

| Fault | Until all ranges answer, s (limit 2) | Longest stall | Write p99 before it | Failed |
|---|---|---|---|---|
| A graceful restart | | 32 | 26 | 0 |
| Kill | 1.45 | 1,403 | 5.4 | 0 |
| Pause | 1.44 | 1,352 | 5.9 | 0 |
| Kill of the hot leader | 1.50 | 1,421 | 9.3 | 0 |
| Cut off | 1.99 | **5,366** | **4,653** | **198,340** |
| A slow disk | 0.05 | 1,469 | **2,523** | 0 |
| Idle: kill; pause; cut off | 1.19; 1.29; 1.42 | | | |

Another **582,954 requests failed with no fault to explain it.** Write p99 was in seconds before the link was cut. By then all traffic between the nodes passes through a proxy in the load's process, which has 8 cores to itself, and the load's own lag had a p99 of 5.7 s.
So the likely cause is that process, or the host. That has not been shown. A second run, of `8b6994ce` with `--load-cores 0`, lost 2,404 s to its host, and the script's time limit ended it before its report.
Its progress lines had a write p99 of 20 to 41 behind the proxy just before the cut, and no figures for about 30 s after it. **It is no pass either.**

## `surge` with 0.2.0
One run, with `--short --timeout 45s --seed 101` and 386 s stolen, went through all its phases. The script's time limit ended it before its report, so whether it met its limits is not known.

## The gap between syncs, and the disk
Two runs of `grow --short --before 30s --hold 24s --load-cores 0` at `af52520a`, with seeds 202 and 203 and 46 and 21 s stolen. All nodes changed the longest gap each second. Replicas were not compared at the end.
Each cell has both runs. Latencies are medians of 7 seconds before the moves, and of 14 or 15 during them. Cores are the whole machine's, with the load's.

| Longest gap | Before: write p50 | Disk requests, thousands a second | Busy cores | During: write p50 | p99 | Seconds with p99 over 20 |
|---|---|---|---|---|---|---|
| 0.9 ms, as released | 3.20, 2.98 | 13.5, 13.5 | 14.0, 10.6 | 4.12, 3.76 | 11.6, 8.7 | 0, 2 |
| Twice the last sync, up to 1.4 | 3.31, 3.22 | 11.4, 11.4 | 13.2, 9.9 | 4.22, 3.94 | 11.1, 8.7 | 2, 1 |
| Twice the last sync, up to 3 | 3.34, 3.31 | 10.3, 10.9 | 13.3, 10.2 | 4.40, 4.10 | 9.9, 7.7 | 0, 2 |
| 2 ms | 3.62, 3.50 | 8.1, 8.1 | 12.9, 9.2 | 4.38, 4.26 | 11.2, 8.3 | 1, 0 |

**No gap ends the slow seconds, so none was kept.** A longer one buys CPU with the median write: at 2 ms, over a core for half a millisecond, where the nodes use about 8.
The whole runs had a write p99 of 12.9 and 35.1 during the moves, and of 7.8 and 62 before. They were even in 57 and 59 s, at 34 µs a request.
A plain run of `3fdec324`, with seed 102 and 442 s stolen, had 28.3 during and 20.5 before, 64 s and 37 µs.

In those three runs the disk wrote at most 7% more in slow seconds than in others, and served fewer requests:

| Run | Seconds of the moves: with p99 over 20; others | MB written a second | Requests, thousands | MB discarded |
|---|---|---|---|---|
| Seed 102 | 19; 46 | 464; 437 | 12.2; 14.5 | 59; 60 |
| Seed 202 | 3; 54 | 501; 470 | 16.4; 17.7 | 35; 59 |
| Seed 203 | 5; 55 | 396; 512 | 9.2; 19.3 | 169; 74 |

On the VM of seed 102, ten plain writers that synced each megabyte got 1.7 to 2.2 GiB a second, and 1.2 to 1.6 on growing files, with no sync over 18 ms. So the moves meet no cap on bytes.
**What makes a sync slow was not found.** Discards stood out in one run of three. The rest fits pauses of the host's disk, which cannot be seen from inside.
