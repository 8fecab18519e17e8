# The reference case on 80 cloud VMs of 4 cores

## The question
The reference case has not been run since the hot path was rewritten, and never on machines of 4 cores. [A quarter of it](quarter.md) holds, but misses some limits when its nodes have this much data.
Twenty machines cannot show what 48 → 80 adds: a planner with 70,000 ranges, clients that spread their batches over 80 nodes, and the worst hosts of a larger draw.

**Does the growth hold at full size, and which limits does it miss, and why?**

## Two runs: it does not hold
Each had 80 machines of 4 cores with `--memory 8GiB`, and 16 of 8 for the load. No answer was wrong, and everything was read back. The second build is described below, and was rebased later.

| ms | [`a3f5d5c5`](../../docs/results/full-a3f5d5c5.json) | [`d3bd1e27`](../../docs/results/full-d3bd1e27.json) |
|---|---|---|
| The floor's write p99, of the median load machine | 30 | 36 |
| Write p99: the first 30 s; before; during | 4,293; 489; **1,901** | 10,000; 6,095; **10,000** |
| Failed; refused, in millions | **1.6**; 51 | **6.8**; 115 |
| Called slow | 57 | 62 |
| First even, s. Neither stayed so for a minute | 222 | 242 |
| The median node's cores just before the join; its machine's idle cores | 1.60; 0.91 | 1.86; 0.70 |
| Its reads of files a second, at the start | 7,848 | 1,654 |

**The nodes are out of CPU before anything moves.** Tunnels take over a core of each machine, and a node falls behind at about 2.0 cores, with half a core still counted as idle.
In the first run, a node that took 1.6 passed that for two seconds at a compaction, about every eight seconds. It was then called slow, and its cold heirs were next.
Of that run's failures, 40% came in the first minute and 37% around the join. None came once the moves had been over for a while.
The floor was best with a linger of 4 ms: about 25 ms against 35 with 2, in short runs. **Earlier runs of `quarter` used 2, which probably flattered their ratios.**

## The question for a trial on 12 machines
At full size, nodes fell behind for two seconds at each compaction, and then served half their reads. One machine does not show that. **What do resting compactions, slower flushes and a truer cost of reads each gain?**

Twelve nodes with 45 GB served 16 clients for 500 s, and switched each change on or off every 20 s. Latency rose fivefold during the run whatever was on, so only large effects show. These are means of 11 spells each, of every second's p99, in ms.

| Change | Writes: off; on | Reads: off; on | |
|---|---|---|---|
| Waits for a core do not count as the work of reads (`652c5d54`) | 765; 2,695 | 1,714; 91 | Removed. As many requests failed, and the wait went to the writes |
| A compaction rests twice as long as it works (`cec3fc40`) | 1,445; 2,015 | 855; 950 | Removed. The calm spells showed no gain either |
| Flushes at twice the intake, and not four times | 2,026; 1,434 | 1,243; 562 | Not kept: within the drift. Worth another trial |

*Wrong guess:* that reads were held back by mistake. They are charged about ten times their CPU, but that is what protects the writes.

## The question for the second run
**Does the cold start still fail requests at full size, once successors warm their caches and newcomers leave the budget of weights alone?**

It does. Reads of files at the start fell to a fifth, yet the run was worse, and nodes took a sixth more CPU for the same requests. Some of these machines had older processors, and we infer that this is the cause.
On the same machines, [`quarter` showed no loss](quarter.md#runs-13-to-18) from one build to the other. The change to the budget was not measured alone.

That build also waited for a former leader to warm again (`4dc352bc`). A range refuses its repair meanwhile, and 12 of about 11,000 new seeds then repaired the system range too late. It is removed (`818902d6`), and those 12 pass.
Warming empty ranges too made the script `less_late_answer_deposes_no_leader` fail in 2 draws of 40. They are left alone, and 40 pass. Why those two failed was not traced.

## Large ranges
`6e25dc8c`, one run each, with memory capped. The data was not aged.

| `flood` | Write p99 before; during, ms | MB/s into a new node | Failed |
|---|---|---|---|
| [Disk and link capped](../../docs/results/flood-capped-6e25dc8c.json) | 25.2; 51.5 | 79 | 0 |
| [Not capped](../../docs/results/flood-6e25dc8c.json) | 16.6; 37.1 | 116 | 2,293, not traced |

**`deep` failed in its preload,** with under half of the data written. Nodes had `--memory 384MiB` within 640 MB. Their storage stalled up to 288 times, and a range was unavailable for longer than the preload waits.

## The question for a thousand nodes
**Do 600 nodes grow to 1,000 without a storm, with the planner killed half way?** One machine has the CPU for a quarter of them at most.

They do not: [the cluster collapsed](../bugs/a-thousand-nodes-collapse.md) before the planner could be killed.
