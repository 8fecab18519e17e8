# `full` at full size

48 → 80 nodes, 70,000 ranges, 181 GB, 400,000 writes (20,000 on the hot range) and 1,500,000 reads a second, without faults.
**One run,** at `7ac4dbb`, seed 1, as in [docs/many-machines.md](../docs/many-machines.md). The report is
[full-1.json](../docs/results/full-1.json), unedited. Times below are seconds from the first join.

![Latency and replicas on each node](../docs/results/full-1.png)

**It carried the load with no failed request and no wrong answer, but `bench` did not pass it.** The cluster never stayed
even for 60 s under load, and we ran out of machine time: we stopped the load at 338 s, and `verify` as it began.
So **the replicas were not compared.**

## The figures
| ms | Seconds | Write p50 | p99 | p99.9 | Hot p99 | Read p50 | p99 | Longest stall |
|---|---|---|---|---|---|---|---|---|
| The floor, 2 ms and 6 peers | 8 | 7.0 | 11.8 | 48 | | 4.1 | 8.2 | 1,091 (slowest write) |
| Before | 124 | 8.9 | 34.0 | 137 | 22.0 | 4.1 | 14.0 | 1,033 |
| Its last 60 s | 60 | 8.8 | 23.6 | 60 | 18.2 | 4.1 | 12.5 | 1,033 |
| **During, as reported** | 349 | 11.4 | **26.1** | 73 | 28.0 | 7.5 | **20.9** | **1,823** |
| Until first even | 185 | 12.1 | 27.3 | 67 | 29.2 | 8.0 | 21.6 | 1,823 |
| Its first 89 s, with nine tenths of the moves | 89 | 12.5 | 28.8 | 59 | 29.7 | 7.7 | 22.0 | 1,061 |
| From first even until the load stopped | 153 | 10.6 | 24.2 | 85 | 26.5 | 7.0 | 20.0 | 1,722 |

The floor ran on the first 48 nodes. It keeps no histogram, so its figures are the median of the 14 load machines' own, whose
p99s were 9.6 to 19.0 ms for writes and 5.7 to 15.6 for reads. A linger of 1 ms was worse (14.8 and 11.9); we tried nothing else.
The reported "during" ends with 10 s without load, which lowers its rates and changes none of its latencies.

| Figure | Must | Measured | |
|---|---|---|---|
| Failed or unknown requests | 0 | 0, and none refused as overload | Met |
| Violations | 0 | 0: every answer checked, all data read back, 3.8 million operations through Porcupine | Met, without `verify` |
| Write p99 during ÷ before | ≤ 1.5 | 0.77, which a slow start flatters. Until first even ÷ the last minute before: 1.16 | Met |
| Write p99 during ÷ the floor's | ≤ 2.5 | 2.2; until first even, 2.3; in the first 89 s, 2.45 | Met, by less than the floor's spread |
| Read p99 during ÷ the floor's | ≤ 2.5 | 2.56; until first even, 2.65 | **Missed** |
| Longest stall | ≤ 2 s | 1.82 s; the slowest write took 2.08 s | Met, barely |
| Time until even, held for 60 s | ≤ 10 min | First even at 184 s. The hold that lasted began at 348 s, with the load off | **Not shown under load** |
| Moves ÷ the least | ≤ 1.15 | 1.0001: 84,010, none abandoned | Met |
| Further moves in 5 minutes | < 1% | 6 in the 154 s of load after first even, which is 0.007% | Only half measured |
| Busiest node's CPU ÷ the mean | ≤ 1.25 | 1.16 during | Met |
| Memory, with `--memory 12GiB` | ≤ 15 GiB | 12.5 GiB at most, sampled every 5 s | Met |
| Growth pays | ≥ 1.4 | Not run here; see [rehearsal.md](rehearsal.md) | |

No Aim for latency or time was reached. `watch` may leave slow or nearly full nodes out of "even". When the load stopped, none
was slow and 13 were nearly full, but none needed excusing: all 80 had 2,625 replicas, 875 leaders and 6.76 to 6.79 GB.

## The machines
Cloud VMs (AMD EPYC), with 4 GiB a core and 32 GiB of disk. Their traffic goes through tunnels that run on their own cores,
and equal VMs differ up to twice in speed. Cores in use, as the mean (and the range) over machines:

| | Before | Until first even | After it |
|---|---|---|---|
| 48 old nodes of 6 cores: `drover` | 2.2 (1.9–2.6) | 1.8 (1.5–2.2) | 1.6 (1.4–1.8) |
| The whole machine | 3.6 (3.1–4.0) | 3.2 (2.8–3.7) | 2.9 (2.5–3.3) |
| 32 new nodes of 6 cores: `drover` | | 1.8 (1.4–2.1) | 1.7 (1.4–2.0) |
| The whole machine | | 3.1 (2.5–3.5) | 3.0 (2.6–3.5) |
| 14 load machines of 8 cores, whole | 3.5 (2.4–5.6) | 3.4 (2.2–5.5) | 3.4 (2.2–5.5) |

The JSON has each node's figure; its `cpu_after` is of a cluster without load. The load's own lag was about 1 ms at p99. Two
load machines lost 0.2 and 0.5 cores to their hosts. Without the worse one, p99 during is 22.8 ms for writes and 16.9 for
reads, but every figure above includes it.

## What only full size showed
None of this is fixed.

**The planner keeps moving the hot range.** At 169, 203, 263 and 294 s it swapped one of that range's replicas for another
range's, "evening out load", and a fifth pair moved at 342 s. Each swap after the first started the hold afresh. Whoever gets a replica of a
range with 20,000 writes a second is probably the next node to be far above the mean, which at 80 nodes is 5,000. The
rehearsal watched for only 32 s, so it may have had this too. We do not know whether the swaps would have stopped.

**Old nodes' disks grow while they give data away.** Their median store took 11.8 GB after the preload, 15.0 at the join, 17.9
when first even and 20.0 at 335 s, while their live data fell from 11.3 GB to 6.8. That is why 13 were nearly full. New nodes
took 8.9 GB for the same data. Removed replicas count as deleted, but their space had not come back, and the growth had not
slowed. **A longer run would probably have filled these disks,** so the 24 GB that the docs ask for is too little. We did not find
the cause; dead values in Pebble's blob files are the first suspect. (It has since been [found and fixed](disk-use.md).)

**More nodes made clients slower.** Read p50 went from 4.1 ms to 7.0, and stayed there after the moves, although the median
node's mean time for a read fell from 0.11 ms to 0.06, and for a write from 4.0 to 2.6. So the time is spent between
client and node. Each load machine had 80 busy connections instead of 48, and sent 42,000 packets a second instead of 31,000.
Its tunnel, and the [spacing of sends](sending.md) that follows the round trip, are the likely cause. The floor's read p50 also
rose, from 4.1 to 6.3, when a shorter linger had it send more often. A floor on all 80 would tell, and we did not run one.

**Stalls of 1.3 to 1.8 s came six times** after the join and never before it, four of them after the cluster was first even. The
floor's writes also waited 1 s, on every load machine, so the network explains a part; the rest was not traced. Under load, nodes
answered `unknown` 4,338 times, and retries settled every one.

**The last moves crawl, as in the smaller runs.** Half were done at 51 s, 90% at 86, 99% at 121 and all at 178; the best rate
was 1,280 a second. By 100 s, 25 of the 32 new nodes had all but a few of their replicas. The last two had paces of mostly 10 to 15 MB/s
from 120 s on, against 100 to 250 at first. One of them was the only node to be called behind after the join, for 30 s.

## What held
- **The planner** used 0.01 cores before the join and 0.16 during it (0.23 with all control work), in a profile taken at
  about 870 moves a second, with 1,400 running. It never changed nodes.
- **A node's profile is as at 15 nodes** (seven nodes, 10 s each): the loop 25%, gets 22%, Go's scheduler 10%, the memtable 5%,
  socket writes 5%, compaction 4% and scans 3%. Sending snapshots adds 6%. On a new node, receiving them is 30% early in the
  moves, over half of it in filling the row cache.
- **The slowest nodes are still those with the busiest loops.** Before the join, loops were 41 to 81% busy (median 58), and a
  write took a mean of 2.9 ms on the idlest and 8.5 on the busiest. After it they were 26 to 58% busy.
- **Peers:** the median node shared ranges with 28 others before, and with 19 after; the most was 44.
- **Making and spreading 70,000 ranges** took 21 s, and **the preload** 145 s: 26 MB/s for each node, before replication. Together they
  caused 14,654 moves. At its end 28 of the 48 nodes counted as behind, and led less. We waited about a minute, and some still
  were: the load began with uneven leaders, and one 10 s window had a write p99 of 138 ms. None was behind at the join.
  Next time, wait until `drover status` shows no slow node.

A repeat needs larger disks, and time for the hold, five minutes more and `verify`. That compares only eight leaders' ranges at once, so
from the rehearsal's 70 s or so we expect it to take about four minutes here.
