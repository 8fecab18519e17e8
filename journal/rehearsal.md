# `full` at five sixteenths of its size

15 → 25 nodes with the `full` run's ranges, data and rates for each node: 21,870 ranges, 58 GB, 125,000 writes and 469,000
reads a second, the hot range included. Cloud VMs of 6 cores with `--memory 12GiB`, and five of 8 for the load; their
tunnels take about a core of each node. **One run,** at `2da8346`, seed 4. [docs/many-machines.md](../docs/many-machines.md)
has the commands, and [placement.md](placement.md) and [sending.md](sending.md) the smaller runs that led here.

| ms | Seconds | Write p50 | p99 | p99.9 | Hot p99 | Read p99 | Longest stall |
|---|---|---|---|---|---|---|---|
| The floor, 2 ms and 6 peers | 8 | 6.6 | 9.8 | 12 | | 5.8 | |
| Before | 123 | 7.8 | 36.6 | 105 | 40.7 | 8.6 | 739 |
| Its last 60 s | 60 | 7.7 | 21.9 | 46 | 23.3 | 7.7 | 739 |
| During | 89 | 8.0 | 28.2 | 63 | 21.8 | 9.0 | 564 |
| After | 32 | 6.5 | 18.2 | 52 | 13.8 | 11.5 | 262 |

No request failed, no answer was wrong, and all replicas agreed. It was even after 87 s, with no node left out as slow, in
26,253 moves where the least is 26,244, and moved nothing in the next 32 s. Each new node took in 80 MB/s. The load's
lag was 0.5 ms at p99, and the largest resident set 13.4 GiB.

- **Write p99 during is 2.9 times the floor's, and the Must is 2.5.** Reads are at 1.6. A floor with a linger of 1 ms had
  a median of 4.7 but a p99 of 25; it ran first, just after the last run's files were deleted, as did four others
  with a p99 of 70 to 175 ms that we do not use.
- **During ÷ before is 0.77, which flatters it.** The load began 4 s after the preload, and its first 50 s were slow, with
  the disks twice as busy. Against the last minute it is 1.29.

## Where the time goes
A node used 2.5 cores before the moves, or 64 µs for each request. Gets are 26% of that (11% with 0.7 GB a node, which
the row cache held), the loop 26%, the memtable 8%, Go's scheduler 7%, scans 5% and the log's syncs 4%. During the moves,
sending snapshots adds 4%. On a new node, receiving them is 15%, nearly half of it in filling the row cache. In an earlier
run the planner took 0.12 cores at about 900 moves a second.

**The slowest writes are on the slowest machines, and wait for their loops.** For like loads, loops were 42 to 82% busy. The
quickest node had a write p99 under 13 ms and a sync p99 under 0.8; the slowest, under 26 to 102 and 3.2. More cores would
not help, since half of them were idle. Stalls of about 500 ms came mostly along with TCP retransmissions, and are
probably the VMs' network. Three earlier runs had one of 1.3 to 1.5 s, which is the length of an election; a handover
that timed out on a busy loop would explain it, but that was not shown.

**The last moves can crawl.** In three of the runs with 15 GB, the last 5% took a third of the time or more. In two we
looked: one slow new node, once it had its traffic, was above the latency that it had learned from its peers, and its pace fell to
10 to 20 MB/s. That did not happen here, and is not fixed.

Making the ranges took 10 s, and the preload 176 s: 21 MB/s for each node, before replication. It still caused 543 swaps
for bytes, near its end.

## Growth pays
One run at `9d36b64`, with 8 GB. The rate was changed under a running load, by a patch to `bench`; the hot range stayed at
20,000 writes a second. Each figure is of 63 s or more, and no request failed, though a few were refused at 1.25.

| Rate, as a multiple of 125,000 writes and 469,000 reads | 1.1 | 1.25 | 1.4 | 1.55 | 1.7 |
|---|---|---|---|---|---|
| Write p99 on 15 nodes | 37.4 | 55.3 | 61.2 | | |
| On 25 | | | | **23.9** | 38.9 |

So the highest rate with a p99 of at most 30 ms was under 1.1 before and at least 1.55 after: **more than 1.41 times,** where
the Must is 1.4. In other runs 15 nodes held 1.0. At 1.7 the load machines' own read latency rose, so they may be the limit.

### Again, with several cores to a loop
One run at `7665ca7`, unpatched, with the public commands: 9 → 15 nodes of 4 cores, five load machines of 8, 13,125 ranges and 2 GB, which
fits in the caches. Two nodes of 17 and one load machine of six were left out beforehand, for what their hosts took during the floor.
A rate of 1 is 75,000 writes and 281,250 reads a second; the hot range stayed at 20,000, and is not in "write p99".

The method was fixed first: warm up for 20 s, rise by a fifth until a step misses, bisect, and repeat no rate. The last step on 9 nodes
checks that the miss was not chance. Every step is here, in order. None had a failure, a refusal or a wrong answer, and the load's lag was at most 0.7 ms at p99.

| Nodes | Rate | Seconds | Write p99 | Hot p99 | Read p99 | Cores in use on a node; the most that a host took | The same on a load machine |
|---|---|---|---|---|---|---|---|
| 9 | 0.8 | 57 | 14.5 | 13.3 | 6.2 | 2.3–2.6; 0.03 | 1.1–2.8; 0.14 |
| 9 | 0.96 | 62 | 18.6 | 18.3 | 6.6 | 2.3–2.6; 0.07 | 1.0–1.6; 0.06 |
| 9 | 1.15 | 67 | 30.3 | 21.0 | 8.6 | 2.4–2.8; 0.18 | 1.1–1.5; 0.18 |
| 9 | 1.05 | 67 | 22.0 | 24.3 | 6.8 | 2.4–2.7; 0.03 | 1.1–1.8; 0.05 |
| 9 | 1.1 | 66 | **21.5** | 23.0 | 8.9 | 2.5–2.6; 0.02 | 1.1–1.5; 0.75 |
| 9 | 1.265 | 60 | 36.6 | 58.6 | 8.4 | 2.5–2.7; 0.02 | 1.0–3.1; 0.11 |
| 15 | 1.61 | 65 | 24.6 | 20.1 | 7.8 | 2.2–2.6; 0.12 | 1.4–2.7; 0.02 |
| 15 | 1.93 | 65 | **29.7** | 42.8 | 8.4 | 2.3–2.8; 0.04 | 1.6–4.4; 0.20 |
| 15 | 2.32 | 62 | 52.7 | 36.6 | 9.5 | 2.4–2.9; 0.03 | 1.5–4.9; 0.10 |
| 15 | 2.12 | 65 | 35.1 | 26.4 | 8.8 | 2.4–2.8; 0.02 | 1.4–3.9; 0.07 |

**1.93 ÷ 1.1 is 1.75,** where the Must is 1.4 and the Aim 1.6. The steps at 1.15 and 1.93 are both within 0.3 ms of the limit, so either could fall the
other way. The clear passes and misses (1.1 and 1.265; 1.61 and 2.12) only put it between 1.27 and 1.93, and the nodes grew by 1.67. Two more steps planned
on 15 nodes were not run. A load first reads its part, so the parts began up to 21 s apart; `--for` went from 65 to 80 s to leave them 60 in common.

## Growth with faults at `7665ca7`: failed
6 → 10 nodes of 6 cores, with the `full` run's data and rates for each node, and the five faults as documented. One run, seed 12.
No request failed, the slowest took 1.4 s, no answer was wrong, and all data was read back. **But it was not even after 10 minutes: the hot range
was never repaired.** It had a replica on the machine that was destroyed, and stayed on two voters, even in the 80 s that we watched after the load had stopped. The other 8,749
ranges were done 150 s after the join, and their replicas agreed.

From the moment that the node counted as dead, every move of that range was abandoned, 68 times and more, as "written faster than it can be copied". It holds 1 MB.
By the code, `awaitLearner` gives up when more than 768 MiB of log follow the range's hold, while the learner has nothing yet. But it is the dead voter that keeps
the hold back, and 20 MB/s for `dead-after`'s 45 s is already more. The rule is old: a run meets it only if the lost machine has a replica of the hot range.

**After the fix** (`6c59e47`), the same run with the same seed passed. The machine destroyed again had a voter of the hot range, whose new replica voted 2 s after `dead-after` ran out. No request
failed, the slowest took 1.5 s, and it was even after 167 s, in 9,760 moves with 48 abandoned. Write p99 was 15.8 ms before, 33.5 during and 13.4 after.

## The rehearsal for seed 5
6 → 10 nodes of 6 cores at `5da1f4f`, without faults, while hosts took up to 1.2 cores from a node. Write p99 was 62 ms before, **51.2 during (3.7 times the floor's)** and 22.9 after.
It was even in 113 s with the least moves, and no request failed.
