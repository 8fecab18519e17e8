# The baseline

The tag `baseline` is `b36884d`: the first version that grows, shrinks and heals under load. Later gains are measured
against it. Every run that was made is here, the bad ones too.

The machine: a VM with 32 AMD EPYC cores, 125 GB and one ext4 disk, running nothing else, on a host with other tenants.
Built with `CGO_ENABLED=0`. The floor ran for 20 s just before each run under load, with 6 nodes at `grow`'s rates.

```sh
git checkout baseline && CGO_ENABLED=0 go build ./cmd/drover
tools/floor/local.sh && ./drover bench shrink --short --seed 101   # and 103, 105
tools/floor/local.sh && ./drover bench chase --seed 102            # and 104, 106
```

Latencies and stalls are in milliseconds. `a → b` is before the change, then during it.

## grow --short

6 → 10 nodes, 8,750 ranges, 5.02 to 5.04 GB, 50,000 writes/s and 187,500 reads/s. These runs differ from the others in
two ways: the build left `CGO_ENABLED` at its default, and the floor ran for 8 s. They alternated with runs of `32cb440`.

```sh
git checkout baseline && go build -o drover ./cmd/drover
tools/floor/local.sh 6 50000 187500 8 && ./drover bench grow --short --seed 401   # and 403, 405
```

| Seed | 401 | 403 | 405 | Must |
|---|---|---|---|---|
| Floor: write p50, p99 | 1.54, 2.53 | 1.42, 2.28 | 1.48, 2.49 | |
| Floor: read p50, p99 | 0.46, 1.17 | 0.43, 1.06 | 0.43, 1.17 | |
| Write p50 | 16.8 → 14.1 | 13.4 → 11.1 | 17.8 → 12.9 | |
| **Write p99** | 975 → 142 | 791 → 553 | 881 → 270 | |
| The same, during ÷ before | 0.15 | 0.70 | 0.31 | ≤ 1.5, but see below |
| The same, during ÷ the floor's | 56 | 243 | 108 | ≤ 6, **missed** |
| Write p99.9 | 1,098 → 237 | 868 → 905 | 1,040 → 971 | ≤ 50, **missed** |
| Write p99, worst 10 s | 1,073 → 229 | 852 → 893 | 987 → 922 | ≤ 20, **missed** |
| Hot range's write p99 | 179 → 43.5 | 242 → 31.4 | 25.9 → 29.6 | ≤ 20, **missed** |
| Read p50 | 12.4 → 7.26 | 9.22 → 5.76 | 13 → 6.69 | |
| Read p99 | 958 → 131 | 782 → 590 | 885 → 260 | |
| The same, during ÷ the floor's | 112 | 557 | 222 | ≤ 8, **missed** |
| Longest stall | 1,169 → 341 | 898 → 990 | 1,161 → 1,088 | ≤ 500, **missed twice** |
| Load generator's lag, p99 | 12.5 → 10.6 | 5.09 → 13.2 | 7.52 → 8.38 | |
| Seconds until even | 84.9 | 70.4 | 77.5 | ≤ 300 |
| Moves, of at least 10,500 | 10,500 | 10,500 | 10,500 | ≤ 1.15 times |
| MB/s into each new node | 17.7 | 21.4 | 19.5 | |
| Failed requests, violations, abandoned moves | 0 | 0 | 0 | 0 |

Write p99 during the moves has a median of 270 and a worst of 553. The time until even has a median of 77.5 s and a
worst of 84.9 s.

During ÷ before is under 1 only because the minute before the change was worse still, at over 300 times the floor's p99.
It does not show that moves are cheap. These short runs end once the cluster is even, so they say nothing about further moves.

## flood

Measured on separate machines: see [flood.md](flood.md).

## shrink --short

10 → 7 nodes, 8,750 ranges, 5.04 GB, 50,000 writes/s and 187,500 reads/s. Then one node is killed for good.

| Seed | 101 | 103 | 105 | Must |
|---|---|---|---|---|
| Floor: write p50, p99 | 1.57, 2.72 | 1.54, 2.61 | 1.59, 2.72 | |
| Floor: read p50, p99 | 0.47, 1.25 | 0.46, 1.22 | 0.47, 1.21 | |
| Write p50 | 7.65 → 13.6 | 6.27 → 12.2 | 7.1 → 11.3 | |
| **Write p99** | 49.7 → 358 | 41 → 373 | 47.9 → 79.9 | |
| The same, during ÷ before | 7.2 | 9.1 | 1.67 | ≤ 1.5, **missed** |
| Write p99.9 | 111 → 545 | 57.3 → 471 | 446 → 125 | |
| Write p99, worst 10 s | 89.6 → 446 | 52.2 → 461 | 408 → 103 | |
| Hot range's write p99 | 78.8 → 383 | 44 → 67.1 | 50.2 → 79.9 | |
| Read p99 | 30.2 → 322 | 13.5 → 362 | 20.6 → 68.6 | |
| Longest stall | 216 → 1,267 | 149 → 1,397 | 524 → 320 | ≤ 500, **missed twice** |
| Load generator's lag, p99 | 7.07 → 8.45 | 5.15 → 6.5 | 6.11 → 7.33 | |
| Seconds until even | 56.7 | 50.3 | 52.8 | |
| Moves, and the least possible | 7,932, 7,875 | 7,910, 7,882 | 7,892, 7,874 | |
| Lost node: seconds until even, with `dead-after` 10 s | 48 | 30.4 | 38.5 | |
| Lost node: moves, of at least 3,750 | 3,804 | 3,845 | 3,804 | |
| Lost node: write p99, longest stall | 586, 1,665 | 528, 1,453 | 377, 1,440 | |
| Failed requests, violations, moves abandoned in the drain | 0 | 0 | 0 | 0 |

Write p99 during the drain has a median of 358 and a worst of 373. Even before it, it is some 17 times the floor's.

The drain's stalls of over a second are probably not its own. In all three runs the stalls above 1 s fall in three
adjacent seconds, about when the node is killed, and the drain's last second seems to count writes that the kill held
up. That was not confirmed.

## chase

6 nodes, one range of 256 MB at 20,000 writes/s while its three replicas move at 32 MB/s. The floor carries more load
than this run does.

| Seed | 102 | 104 | 106 | Must |
|---|---|---|---|---|
| Floor: write p50, p99 | 1.45, 2.35 | 1.47, 2.43 | 1.86, 3.90 | |
| Floor: read p50, p99 | 0.43, 1.07 | 0.44, 1.12 | 0.52, 1.63 | |
| **Hot range's write p99** | 4.16 → 5.73 | 4.1 → 6.82 | 4.89 → 7.87 | ≤ 20 |
| Other writes' p50 | 1.6 → 1.72 | 1.58 → 1.69 | 1.8 → 1.9 | |
| Other writes' p99 | 4.05 → 6.43 | 3.86 → 7.23 | 4.58 → 7.42 | |
| Read p99 | 1.38 → 1.96 | 1.4 → 1.75 | 1.62 → 1.97 | |
| Longest stall | 22 → 45.2 | 19.7 → 27.3 | 33.9 → 27.7 | ≤ 500 |
| Load generator's lag, p99 | 0.41 → 0.56 | 0.42 → 0.5 | 0.46 → 0.56 | |
| Snapshots per moved replica | 1 | 1 | 1 | ≤ 2 |
| Retained log, MB | 476 | 470 | 467 | ≤ 1,000 |
| Seconds to move all three | 25.9 | 26.1 | 26.1 | |
| Seconds until first even, and until it stayed so | 28.5, 83.8 | 28.4, 28.4 | 27.6, 51.7 | |
| Moves before the change, and from it until even | 6, 14 | 2, 6 | 4, 10 | |
| Failed requests, violations, abandoned moves | 0 | 0 | 0 | 0 |

Every Must is met. The planner is not at rest, though: it moved replicas under steady load, and twice left an even state.

## idle, at later commits

`./drover bench idle --seed N`: 48 nodes, 70,000 ranges. Two runs, not three.

| Commit, seed | `6d66977`, 202 | `ad83c1d`, 305 | Must |
|---|---|---|---|
| CPU per node, % of a core | 1.62 | 1.42 | ≤ 5 |
| Memory per replica, KB | 10.4 | 10.6 | ≤ 16 |
| RSS per node, MB | 82.2 | 83.5 | |
| Messages a second, and ÷ those at 7,000 ranges | 1,604, 1.0 | 1,594, 1.0 | ≤ 1.1 |
| Seconds to create the ranges | 12.7 | 12.4 | ≤ 120 |
| Seconds to restart a node | 0.21 | 0.32 | ≤ 5 |

## failover --short, at later commits: three runs, none passed

**`6d66977`, seed 201** (floor p99: write 2.47, read 1.17). The first node to be restarted crashed as it opened its
storage, and did so again in a run with `--before 10s`, made to get the stack. `ad83c1d` fixed that ([bugs.md](../bugs/early-bugs.md)).
No request failed and there was no violation, but write p99 was 680 and 778 with no fault: for the first 30 s after the
preload most seconds had a p99 between 160 and 900.

**`ad83c1d`, seed 301** (floor p99: write 2.58, read 1.16). No violation, but 3,560,256 requests failed, and the load
was refused as overload 58.8 million times. Steady write p99 had settled at 11 to 30.

| Fault | Seconds until all answer (Must ≤ 2) | Failed | Longest stall | Write p99 | Snapshots |
|---|---|---|---|---|---|
| Graceful stop | 1.4 | **1,830** (Must 0) | 5,107 | 2,408 | 0 |
| Kill | **44** | 765,992 | 13,665 | 10,000 | 0 |
| Pause | The run ended here: a probe was still refused after about a minute | | | | |

Cutting off, the slow disk and the idle faults were not reached, and replicas could not be compared with the paused
node's. The other 2,792,434 failures came after the killed node was back and even, the pause included.

**Not fixed, and the cause is not proved.** The load generator itself fell behind, by 7.6 s at p99. With a node gone,
the usual wait passed 300 ms for over a second, which is what makes a client start refusing
([overload.md](../decisions/overload.md)). The load tries each refusal again, which costs it CPU and keeps the window pressed, so
the limit may never lift. `b36884d` had no such refusals, and lost one node of seven three times with no failed request;
but that is a different run, and `failover` has not been tried with refusal off.
