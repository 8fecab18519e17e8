# The figures of 0.3.0

These were in the manual's page of performance until 0.5.0, and follow [its method](../../docs/performance.md#method). Reads then asked no follower. **Bold** figures missed their targets of that time.

## Growing on cloud machines
In `quarter`, 12 VMs of 4 cores grow to 20, with 17,500 ranges, 10 GB, 100,000 writes and 375,000 reads a second. `full` has four times the machines, ranges and requests, and 180 GB. Nodes have `--memory 8GiB`.
The VMs' network takes over one of their cores, and their speeds differ up to twofold. Each column is one run.

| | Target | `quarter` | `quarter` | `quarter` | `full` | `full` |
|---|---|---|---|---|---|---|
| Write p99 before; during, ms | | 590; 105 | 116; 96 | 1,491; 182 | 489; 1,901 | 6,095; 10,000 |
| Write p99 during ÷ the floor's | 2 | 1.83 | **2.8** | **2.3** | **64** | **276** |
| Read p99 during ÷ the floor's | 1.5 | 1.5 | 0.95 | **2.3** | **168** | **395** |
| Write p99 on the hot range, ms | | 266 | 10,000 | 146 | 3,457 | 10,000 |
| Failed requests | 0 | **1** | **22,548** | 0 | **1.6 million** | **6.8 million** |
| Refused attempts | 0 | **107,882** | **755,752** | **18,682** | **51 million** | **115 million** |
| The slowest request, s | 1 | **10** | **10** | **3.8** | **10** | **10** |
| Until it stays even, s | 120; 240 | **Over 240** | **Over 240** | 92 | **Over 300** | **Over 300** |
| Times that a node was called slow | 5 | 5 | **6** | 5 | **57** | **62** |

In `full`, the weaker machines are out of CPU before anything moves. In the third `quarter`, a load machine was itself up to 1.4 s late.

| 6 → 10 VMs, with ranges of 256 MB that were written once | MB/s into a new node (target) | Write p99 during ÷ before (target) | Failed |
|---|---|---|---|
| `flood`, with 300 MiB/s of disk and 1 Gbit/s | **79** (80) | **2.0** (1.25) | 0 |
| `flood`, without those caps | **116** (160) | **2.2** (1.5) | **2,293** |

**`deep`, with data twenty times memory, failed while its data was loaded** into nodes of 384 MiB.

**`thousand` failed.** On 40 VMs of 8 cores, 600 nodes took in 200,000 ranges. After 400 more had started under load, the cluster stopped answering `status`, and had not recovered nine minutes later.

## On one machine
These ran on VMs of 32 cores with one disk, as `drover-lab bench RUN`. Comparisons with 0.2.0 ran in turns.

| Run | Figure | Target | Measured |
|---|---|---|---|
| `grow`: 6 → 10 nodes, 50,000 writes and 187,500 reads a second | Write p99 during, ms | Half of 0.2.0's | **233, 164 and 29;** 0.2.0 had 1,810, no result, and 9.6 |
| | In the third pair: write p50; CPU for a request, ÷ 0.2.0's | 0.5; 0.85 | **0.74; 1.0** |
| | Until even, s | 75 | **102, 80** and 63; 0.2.0 had 91 in the third pair |
| `peak`: 3 nodes of 8 cores, 8,000 ranges | Writes a second ÷ 0.2.0's; ÷ etcd's | 2.5; 15 | 270,000 to 280,000: **2.1; 5.2** |
| | Reads a second | | 1.1 to 1.2 million |
| | CPU for a write ÷ that of Valkey with three synced copies | 1 | **4.1 to 4.6** |
| | A lone caller's write p50; p99, ÷ Valkey's | 1; 1.5 | 0.91 to **1.01;** 1.13 to 1.24 |
| Transactions | A commit over two ranges ÷ a put, p50 | 2.3 | 2.10 to 2.17 |
| | Lua scripts a second on one key ÷ increments | At least 0.4 | 0.52 |
| `crowd`: 1,000 Go clients in one process, 4 → 7 nodes | Failed requests | 0 | **820,932** |
| `failover` | Until all ranges answer after a kill, s; failed requests | 2; 0 | 1.45; **781,294** |
| `surge`: far more load than the cluster can serve | | It passes | **It failed at its first step** |
| `starve`: one node loses 90% of its CPU | Longest stall; until write p99 is back, s | 2; 5 | **2.1; 6** |
| `thousand`: 144 → 240 nodes, 240,000 ranges, on a busy machine | Until calm after all restart, s | 10 | **100** |

In `grow`, the host withheld cores from the first pair, so only the third compares. **There its p99 is three times that of 0.2.0.** All ten nodes share one disk, and the slow seconds are those in which it syncs slowly.
In `crowd` and `failover`, the load's own process fell seconds behind. The nodes' part in those failures is not known.
