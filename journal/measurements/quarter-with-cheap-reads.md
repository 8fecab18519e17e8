# `quarter` with cheap reads

## The question
Release 0.4.0 failed 367,674 requests in this run, on 1.7 cores a node. Since then [reads have left the loop](../decisions/reads-leave-the-loop.md), and [compactions are paced by their keys](../decisions/compactions-by-keys.md).
One machine of 32 cores cannot say whether that is enough: its packets cost next to nothing, and no host takes a node's time.

**With cheap reads, does the growth hold on machines of 4 cores where packets cost CPU? Where does a node's CPU go there, and where do the slow writes wait?**

The smallest cluster that has the reference case's peers and load for each node is 12 → 20, with four load machines of 8 cores. The build is `19bb477a` with default settings, and the floor runs just before it.

## The answer: it does not hold on bad hosts
[One run](../../docs/results/quarter-19bb477a.json), with seed 501 and `--memory 8GiB`, on AMD EPYC with Linux 7.3. No answer was wrong, and all data was read back. The report says that the load generator was the limit.

| | Measured | Limit |
|---|---|---|
| The floor: write p50; p99; read p99, ms | 17; 163; 89 | |
| Write p50; p99 before, ms | 20.9; 369 | |
| Write p50; **p99 during;** the median second's, ms | 19.2; **245;** 114 | |
| That p99 over the floor's | 1.5 | 2 |
| Read p99 during, ms; over the floor's | 206; **2.3** | 1.5 |
| Failed; refused; the slowest request | **11,502; 1.27 million; 10 s** | 0; 0; 1 s |
| An old node's cores before the join; the floor's | **1.47;** 0.45 | 0.9 |
| Until even, s | **144.** It was first even after 97 | 90 |
| Called slow; moves over the least | **12; 1.06** | 5; 1.05 |

**Do not take the 1.5 for a pass.** These hosts were among the worst that we have had, and changed by the minute. In the median second some node lost 2.0 of its 4 cores to its host, and load machines lost up to 5 of 8.
The floor's setting, a linger of 4 ms and a scatter of 2, had a write p99 of 21 ms in its short run, and of 163 in the one that counts. Hosts took more from the nodes during that (0.83 cores on average) than during the moves (0.56).

| The floor's short runs: linger in ms, scatter | 1, 4 | 2, 4 | 4, 4 | 0.5, 2 | 1, 2 | 2, 2 | 4, 2 | 3, 2 | 6, 2 |
|---|---|---|---|---|---|---|---|---|---|
| Write p99 of the median load machine, in the order run | 168 | 483 | 188 | 230 | 43 | 31 | 21 | 562 | 761 |

So the short runs chose a quiet moment as much as a setting. Of five load machines, the latest in the quiet runs was left out. 0.4.0 was not run on these machines, so its 367,674 failures elsewhere are no fair comparison.

A sampler on each machine took 0.08 cores. It read the kernel's counts and the node's metrics each second, and timed 50 UDP echoes and 10 bare syncs a second. The load's program had a hook for a profile added, and no other change.

## Where a machine's CPU goes
Means over the machines. Softirq is partly within the processes' time.

| | The floor | Old, before | Old, during | New, during | Load, before |
|---|---|---|---|---|---|
| The process, cores; of that, in the kernel | 0.45; 0.34 | 1.47; 0.45 | 1.28; 0.43 | 1.13; 0.53 | 2.46; 0.55 |
| The network's tunnel; softirq | 0.24; 0.11 | 0.43; 0.18 | 0.44; 0.19 | 0.43; 0.19 | 0.49; 0.18 |
| Stolen; idle | 0.83; 2.04 | 0.44; 1.00 | 0.56; 1.09 | 0.50; 1.36 | 0.94; 3.32 |
| TCP segments sent a second, the tunnel's included | 44,000 | 69,000 | 62,000 | 56,000 | 52,000 |
| Packets handed to the tunnel a second | 2,200 | 10,200 | 11,000 | 10,900 | 9,100 |
| Round trip to an old node: p50; p99, ms | 3.8; 56 | 3.9; 38 | 4.5; 55 | 3.9; 44 | 3.6; 38 |
| A bare sync: p50; p99, ms | 0.7; 15 | 0.7; 11 | 0.7; 14 | 0.6; 8 | |
| The log's syncs a second; p50; p99, ms | | 367; 1.2; 13 | 444; 1.1; 12 | 669; 0.7; 6 | |

A request cost the nodes 37 µs before the join. Four old nodes' profiles of 20 s account for 33.5, at the mean node's 39,600 requests a second:

| Part | µs a request | Of that, in system calls |
|---|---|---|
| The loops: Raft, and the rest of a replica's turn | 7.1 | |
| The loops: applying | 2.9 | |
| The loops: prefetching, tending, waiting | 2.2 | 0.6 |
| The committer | 3.5 | |
| Flushes; compactions | 2.9; 2.2 | 1.6; 0.2 |
| Writing and syncing the log | 0.8 | 0.2 |
| Peers: reading; sending | 1.8; 1.6 | 0.4; 1.2 |
| Clients: reading; sending answers | 1.4; 1.1 | 0.3; 0.9 |
| Serving reads; the pool, for misses and scans | 2.4; 0.6 | |
| Go's scheduler; its collector | 1.6; 0.3 | 1.1 |
| All else | 1.2 | 0.5 |

- **Writes are the cost now.** Two old nodes that served a quarter or less of the others' requests took as much CPU as they did, although they also applied up to half as much again. So shedding leaders frees little of a slow node's CPU.
  One that served no request at all still took 1.0 cores.
- **Few packets are the floor's advantage.** It sends as many bytes in a fifth of the packets, and its tunnel takes half as much. The count of TCP segments hides that, since most are the tunnel's.
- **A nearly idle node costs almost as much as a busy one.** 20 s after the join, new nodes took 1.1 cores for a quarter of an old node's requests. They synced up to 1,000 times a second, and sent as many packets.
  Nearly half of their profile was in system calls. Populating huge pages was 10% of it, and snapshots 10%.
- Moves hardly show in an old node's profile: snapshots were 0.1% of the one that still led ranges.
- A load process took 21 µs for a request, of which 56% was in reading and concluding answers.

## Where the slow writes wait
**At whichever node its host is starving, and at that node's peers.** The nodes' own write p99, from arrival to answer, was about 190 ms before and during. So most of the tail is not the load's lag.
These are the medians of the old nodes' seconds, before and during, by the cores stolen in that second. Percentiles at a node are interpolated in buckets that double.

| Cores stolen | Seconds | Write p50; p99 at the node, ms | Round trip p50; p90 | Sync p99 | Wait for a loop, p99 |
|---|---|---|---|---|---|
| Under 0.25 | 1,162 | 10; 49 | 3.2; 8 | 4.5 | 3.2 |
| 0.25 to 0.5 | 393 | 12; 50 | 3.9; 9 | 6.3 | 5.6 |
| 0.5 to 1 | 414 | 15; 51 | 4.9; 12 | 11 | 7.6 |
| 1 to 1.5 | 205 | 19; 85 | 7.1; 16 | 18 | 11 |
| Over 1.5 | 164 | 36; 155 | 12; 30 | 44 | 34 |

In each of the 22 worst seconds, some node had lost 1.7 cores or more, and in half of them a load machine had lost over 3. A second's write p99 ranks with the worst node's sync p99 (0.72), the worst round trip (0.65) and the mean steal (0.45).
It does not rank with collections (0.00), flushes (0.02) or compactions (-0.11). A node's own p99 was 75 ms in a second with a collection, against 50.

An old node's machine is busy for 2.5 cores, and the floor's for 0.9. So a host that takes two cores leaves the node short. The loops were busy for 1.4 s a second, and on a core for about 0.65.

Two mechanisms then turn a late node into failures:

1. **Credit falls to 6 to 10% within two seconds, and the clients refuse.** The nodes counted 849 refusals, and the load 1.27 million. `series.csv` shows none of those, since only `surge` fills its column `refused`.
2. **The hot range's leader falls behind.** We infer that its low credit then keeps the backlog from draining. At the cold start it served 9,000 to 13,000 writes a second of over 20,000, on a host that stole little, until its leadership passed on. The heir served up to 68,000.
   About 4 s after the join it passed to a node that had just started, which was losing over a core to its host. That node's credit stayed mostly under 20% for ten seconds.

| When | Failed | What else happened |
|---|---|---|
| 5 s into the load | 1,239 | The hot range's backlog, as above |
| The last 6 s before the join | 2,350 | One load machine lost about 4 of 8 cores, and was up to 430 ms late |
| The first 9 s after it | 7,913 | The hot range's new leader. Two load machines lost 3 to 5 cores each |

A node that lost 2.7 cores for four seconds caused 1,600 elections and the longest stall before the join, 3.7 s, but no failure. No request failed in the last 135 s of the moves.

**Not known:** what this build gives on quiet hosts. Even a node's quiet seconds have a write p99 of 49 ms here, but its followers' hosts were not quiet then. No single write was traced.
