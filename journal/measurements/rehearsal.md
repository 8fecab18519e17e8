# `full` at five sixteenths of its size

15 → 25 nodes with the `full` run's ranges, data and rates for each node: 21,870 ranges, 58 GB, 125,000 writes and 469,000
reads a second, the hot range included. Cloud VMs of 6 cores with `--memory 12GiB`, and five of 8 for the load; their
tunnels take about a core of each node. **One run,** at `2da8346`, seed 4. [docs/internals/many-machines.md](../../docs/internals/many-machines.md)
has the commands, and [placement.md](../decisions/placement.md) and [sending.md](../decisions/sending.md) the smaller runs that led here.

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

## 12 → 20 machines of 4 cores at `da89014`: missed
**One run,** seed 26, on cloud VMs as they came: 17,500 ranges, 10 GB, 100,000 writes (20,000 of them on the hot range) and 375,000 reads a second, from four load machines of 8 cores.
The nodes had `--memory 12GiB`, and were **built without cgo,** as the container image is. So Pebble's cache was on Go's heap, which matters below.
The [report](results/12-to-20-da89014.json), [each node's figures](results/12-to-20-da89014-nodes.csv) and [each time that a node was called slow](results/12-to-20-da89014-slow.csv) are kept.

| ms | Seconds | Write p50 | p99 | Hot p99 | Read p99 | Longest stall |
|---|---|---|---|---|---|---|
| The floor, 2 ms and 6 peers: median of the four load machines | 60 | 9.5 | 23.2 | | 17.1 | |
| The worst of those four | 60 | 11.1 | 39.5 | | 34.3 | |
| The first 30 s | 30 | 46.8 | 2,261 | 1,147 | 2,130 | 7,115 |
| Before | 60 | 22.8 | 983 | 1,999 | 918 | 2,918 |
| **During** (until nine tenths had moved) | 83 | 14.6 | **169** | 162 | **49.9** | 2,597 |
| Until even | 289 | 13.1 | 79.9 | 118 | 24.2 | 2,597 |
| After | 302 | 12.9 | 42.5 | 77.3 | 20.5 | 396 |

| Must | Result |
|---|---|
| No wrong answer | Met: no violation, all data read back, and all replicas agreed |
| No failed request | **Missed: 102,281 failed.** All were due 54 to 81 s after the load began, before any move |
| Write and read p99 within 1.5 times the floor's | **Missed: 7.3 and 2.9 times.** Against the worst load machine's floor, 4.3 and 1.45 |
| Even within 240 s, and held for 60 s | **Missed: 289 s.** The moves ended after 102 s, and it was first even after 165 s, but leaders kept leaving nodes that were called slow |
| Longest stall of at most 2 s | **Missed: 2.6 s** |
| Moves ÷ the least; further moves | Met: 21,000, which is the least, and none in the next 302 s |

The hold passed only because this commit's `watch` rides out lapses. It excused nine of the twenty nodes, and nodes served from 0.16 to 1.7 times the mean of requests.
At `6b3835f`, [write p99 was 124 ms before and 75 during](../decisions/rounds.md#on-machines-of-4-cores), and no request failed. That was on other VMs, so it does not prove a regression.

The floor's seven trials of 6 s had a mean write p99 of 26 to 37 ms. Two tied at 26, and we took the one whose worst load machine was better. Hosts took 0.05 to 0.6 cores from a node during the floor, and
0.8 to 2.3 from a load machine. None was replaced. The load's lag was 3.3 ms at p99 during the moves.

### The nodes
Each cell gives the least and the most among the nodes. Latencies are the nodes' own, interpolated in buckets that double. A sync's time includes the wait for the loop to notice its end.

| | Before | During, old | During, new | After |
|---|---|---|---|---|
| Cores of the process | 1.6–1.9 | 1.2–1.5 | 1.1–1.2 | 1.1–1.4 |
| Cores that the host took | 0.04–0.5 | 0.03–0.7 | 0.06–1.1 | 0.08–0.7 |
| Idle cores | 0.9–1.2 | 0.9–1.4 | 1.0–1.6 | 1.2–1.6 |
| The loop was busy, % | 79–90 | 69–88 | 53–65 | 57–78 |
| Sync p50; p99, ms | 0.6–0.9; 7–12 | 0.5–1.0; 4–12 | 0.4–1.1; 3–11 | 0.4–0.8; 3–7 |
| Leaders, mean | 509–3,024 | 425–1,962 | 199–514 | 580–970 |
| Write p99, ms | 185–367 | 77–252 | 25–79 | 21–71 |

The VMs' network tunnel took about 0.4 cores, and the kernel's workers 0.25 more. These are a node's cores by cause, from profiles of 15 s:

| | Before, 12 nodes | During, 3 old | During, 2 new | After, 4 old |
|---|---|---|---|---|
| The loop and its shards | 0.59 | 0.48 | 0.34 | 0.45 |
| Gets from Pebble | 0.22 | 0.04 | 0 | 0.05 |
| Other reads, and scans | 0.17 | 0.07 | 0.05 | 0.08 |
| Memtable, flushes and compaction | 0.29 | 0.23 | 0.13 | 0.24 |
| Network, outside the loop | 0.12 | 0.07 | 0.06 | 0.06 |
| Go's scheduler | 0.09 | 0.05 | 0.06 | 0.05 |
| Warming a new leader's cache | 0.09 | 0.05 | 0 | 0 |
| Garbage collection | 0.06 | 0.07 | 0.02 | 0.02 |
| Snapshots | 0 | 0.01 | 0.14 | 0 |
| **All, with the rest** | **1.70** | **1.16** | **0.92** | **1.01** |

The first profile was taken while requests were failing, some 17 s after the first of them. A load process used 1.7 to 2.2 cores, and at least 2.7 of its machine's were idle. In its profiles the client
took 0.9 to 1.5 cores, the workload and its checks 0.2 to 0.4, Go's scheduler 0.3 and sockets 0.2, alike before and during.

### What made it slow
**1. On twelve busy nodes, shedding passes the overload round.** In the minute before the join, `status` named a median of eight of the twelve as slow, and at most ten. About 1,000 leaderships
changed hands each second, and there were 2,601 elections, though no node was down. A node that was called slow typically lost all its leaders within two seconds. Others then led up to 3,500, where the share is 1,458, and were called slow in turn.
The failures came in this state, as the client's refusals for overload. Meanwhile the nodes' own write p99 was only 240 to 510 ms, and each had 0.6 idle cores or more, so most of those 10 s were spent in the client.
We made no run without shedding, so we cannot say how much of the overload it caused.

**2. Most slow writes come with a garbage collection on their leader.** A node allocates 100 to 240 MB a second, and collects every 11 to 17 s. In three traces, marking took 84, 98 and 234 ms, on 1.4 to 2.5 cores.

| | The load on 12 nodes | The moves | From then on |
|---|---|---|---|
| Writes that took their leader over 51 ms, % | 35 | 2.7 | 0.47 |
| Seconds in which a collection ends, and those just before: % of all | 18 | 12 | 16 |
| Their share of those writes, % | 34 | **66** | **82** |
| The share of other seconds in which the host took over half a core, % | 6 | 12 | 3 |

This is a correlation, and a backlog also allocates. To test it, we restarted the twenty nodes after the run, every other one from a build with cgo (of `5b1d84d`, a little older), and ran the same load for three minutes.

| One trial, ten nodes of each | Without cgo | With cgo |
|---|---|---|
| The heap's goal, GB | 2.9–4.7 | 1.3–1.6 |
| Writes over 51 ms, % | 0.68 | 0.26 |
| A node's median write p99 in the seconds of a collection; in undisturbed ones, ms | 37; 21 | 24; 20 |

The half with cgo did better although it led the hot range. But clients saw a write p99 of 42.5 ms, just as before the restart. So a growth with cgo may do better than this run, and has yet to be made.

**3. The loop falls off a cliff.** One node went from 82% busy, 620 syncs a second and a median write of 8 ms to 100%, 46 syncs and 118 ms within two seconds, at an unchanged 10,400 writes a second.
A compaction had begun, its host took nothing, and 0.8 cores stayed idle. Such seconds, with under 100 syncs, were 12% of the minute before the join, and had 55% of its writes over 51 ms. During the moves they were 1%, and had 42%.
The process uses more CPU in them, not less, so longer rounds do not pay for themselves. We did not find out why.

**The slow writes were on the busiest leaders, more than on the weakest machines.** Before the join, n1, n3 and n10 had 49% of the writes over 51 ms. They led the most writes, and their hosts took at most 0.1 cores.
During the moves n3 had 23%, n2 13% (its host took 0.7 cores), and n12 and n5 9% each. Afterwards n1 had 52% and n18 16%: they led the hot range in turn, and n1 was also the planner.

### Was a node that was called slow really slow?
The planner recorded 149 such verdicts. We compared the node with the median of the others in the three seconds before each.

| | Seconds | Verdicts | Its host took 0.4 cores or more | Else, it had just collected garbage | Neither |
|---|---|---|---|---|---|
| The preload | 61 | 7 | 6 | not looked at | 1 |
| No load | 123 | 10 | 10 | 0 | 0 |
| The load on 12 nodes | 176 | 67 | 19 | 34 | 14 |
| The moves | 102 | 20 | 7 | 13 | 0 |
| From then on | 492 | 45 | 39 | 5 | 1 |

**Nearly every such node was late, but on twelve nodes it was seldom a slow machine.** Under load, the p99 of the wait for its loop was typically four times the others', and under twice in only 8 of 132 cases.
But every one of the twelve was called slow, for a median of 2.4 s, and 48 of those 67 verdicts fell on machines whose hosts took little. On twenty nodes the rule mostly finds real theft. That comes and goes within
seconds, and reached 15 nodes, so about 250 leaderships a second still changed hands, and the cluster did not stay even.

### What may have disturbed the run
Each machine's counters and metrics were read every second, and so was `status`. Three nodes were also traced for 2 s before the last minute, and five after the hold. The load began although nodes were still being called slow:
on the idle cluster that had not stopped in two minutes.
