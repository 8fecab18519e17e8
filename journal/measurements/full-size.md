# `full` at full size

48 → 80 nodes, 70,000 ranges, 181 GB, 400,000 writes (20,000 on the hot range) and 1,500,000 reads a second, as in
[docs/internals/many-machines.md](../../docs/internals/many-machines.md). **Five runs were made, and all are here.** None gave a wrong answer or lost a write.
The one with faults passed. Seeds 1, 3 and 4 each missed a Must, and seed 4 failed requests. **Seed 5, after the fixes that they led to, met the limits on latency,
stalls, time and moves.** It is one run, on machines that were chosen more carefully, and it watched for further moves for one minute and not five.

![Seed 5](results/full-5.png)

| Times in ms | Must | [Seed 1](results/full-1.json) | [Seed 2, faults](results/faults-2.json) | [Seed 3](results/full-3.json) | [Seed 4](results/full-4.json) | [Seed 5](results/full-5.json) |
|---|---|---|---|---|---|---|
| Commit; a node's cores | | `7ac4dbb`; 6 | `85affff`; 6 | `19d9853`; 8 | `19d9853`; 8 | `7665ca7`; 8 |
| Failed requests | 0 | 0 | 0 | 0 | **10,009** | 0 |
| Refused as overload, and retried | | 0 | 0 | 304,133 | 3,031,967 | 0 |
| Violations; replicas that differ | 0 | 0; **not compared** | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| The floor's p99: write, read | | 11.8, 8.2 | 10.0, 6.1 | 11.9, 7.6 | 12.8, 7.9 | 13.9, 9.4 |
| Write p99 before; in its last minute | | 34.0; 23.6 | 38.4; 31.7 | 41.5; 32.8 | 156; 99.3 | 25.5; 20.2 |
| **Write p99 during** | | 26.1 | 26.5 | **25.7** | **32.6** | **23.9** |
| ÷ before; ÷ its last minute | ≤ 1.5 | 0.77; 1.1 | 0.69; 0.84 | 0.62; 0.78 | 0.21; 0.33 | 0.94; 1.18 |
| ÷ the floor's | ≤ 2.5 | 2.2 | 2.6, with faults | 2.15 | **2.54** | 1.72 |
| Until nine tenths had moved | | 28.8 | 27.5 | 33.5 | 44.5 | 23.3 |
| After even | | 24.2 | 21.0 | 21.8 | 27.0 | 22.7 |
| Read p99 during; ÷ the floor's | ≤ 2.5 | 20.9; **2.56** | 16.8; 2.7, with faults | 14.7; 1.9 | 17.0; 2.2 | 16.3; 1.7 |
| Longest stall: before; during | ≤ 2,000 | 1,033; 1,823 | 1,185; 1,501 | **3,295**; 1,082 | **19,110; 3,288** | 455; 206 |
| Seconds until nine tenths had moved | | 86 | 160 | 56 | 46 | 99 |
| Seconds until even, held for 60 | ≤ 600 | **never under load** | 267 | 260 | 124 | 197 |
| Moves ÷ the least | ≤ 1.15 | 1.0001 | 1.011 | 1.0000 | 1.0000 | 1.0000 |
| Further moves; in seconds | < 1% in 300 | 6; 154 | 0; 140 | 4; 305 | 0; 64 | 0; 65 |
| Nodes excused as behind, from leading only | | none needed | 1 | 1 | 3 | 2 |
| Busiest node's CPU ÷ the mean: during; after | ≤ 1.25 | 1.16 | 1.25; 1.21 | 1.23; **1.26** | **1.28**; 1.25 | **1.30**; 1.20 |
| Most memory, in GiB, with `--memory 12GiB` | ≤ 15 | 12.5 | 14.7 | 14.1 | 13.0 | 11.4 |

Some ratios look better than they are. Until seed 5 "before" was slow, as 48 of these machines barely carried the load. Seed 3's "during" is
mostly a quiet wait for one node: while nine tenths of the replicas moved, write p99 was 2.8 times the floor's. And seed 5's floor was the
slowest of the five; against the quickest, its ratios would be 2.4 for writes and 2.7 for reads.

The floor keeps no histogram, so its figure is the median of the load machines' p99s, at the best of two to five settings. A linger
of 2 or 2.5 ms with 2 or 6 peers was best; 1, 1.5 and 3 ms, and 16 peers, were worse. No node was slow, nearly full or left out of "even".

## With faults
One node was down at a time, and `dead-after` was 45 s. No request failed, and the slowest took 1.8 s, where 5 are allowed.
A rehearsal at 6 → 10 had passed too, with 1.9 s. The run was not repeated at this size. At 6 → 10 it was, and [found a bug](rehearsal.md) that this one had missed by luck: a hot range on the lost machine was never repaired.

| Seconds after the join | Fault | Longest stall | Slowest request | Write p99 |
|---|---|---|---|---|
| 5 | A node killed, and started 5 s later | 1,501 | 1,769 | 45.8 |
| 20 | The same for the planner's | 1,461 | 1,524 | 37.1 |
| 35 | A source paused for 30 s | 1,363 | 1,638 | 29.8 |
| 71 | No node hears one of them, for 12 s | 1,409 | 1,409 | 25.6 |
| 89 | A new machine destroyed | 1,290 | 1,294 | 21.6 |

Moves ran at about 260 a second while the faults came, and at up to 1,500 afterwards. The run also showed that a restarted node's disk use
was counted wrongly, which `f64d4fd` fixed.

## What only full size showed
**One starved node can fail requests.** In seed 4, from 45 s into the load, a node lost 3.6 of its 8 cores to its host for two
minutes. Its loop was 98% busy and its writes took 2.6 s. It was found to be behind, but such a node gave up at most 60% of its
leaders, so it kept 680; and with syncs of 6 ms it did not count as slow. Requests failed for 16 s, and stalls of 2 to 9 s went on until
18 s after the join. A node whose writes still take over 100 ms at that limit now gives up 90%. In seed 5 a node again lost 3.5 cores, though only once it had shed much of its data. It gave
up 60%, its writes took 15 ms, and nothing failed, so **the 90% has never acted at full size.** On one machine,
with one node of six stopped for 12 ms in every 20 and the two builds side by side, write p99 was 254 and 205 ms against 6,521 and 643, and no
request failed, against 28,902 and none. Two earlier pairs shared the machine with another benchmark by mistake. Both builds collapsed there, and the new
one failed more requests: relief is no help where the peers have no room.

**The first half minute of load was rough.** In seeds 3 and 4, some 20 nodes fell behind together after about 25 s, with stalls of 3 to
4 s. Seeds 1 and 2 had a smaller spike. In seed 3 the median loop was then 79% busy and the busiest 97%, while
syncs and compaction were quiet. Each node's memory grew by 4 GB in that time, and [first touches of new pages](../decisions/first-touches.md) tipped them over. The loops stayed
70 to 90% busy until the join: **the one loop of a node was what limited `full`.** It now [shares large turns among cores](../decisions/cores.md), and nodes keep less garbage. In seed 5
at most five nodes were behind at once, the worst second's p99 was 175 ms, and the mean write at the median node took 4.4 ms where it had taken 8.

**Neighbours were still together.** Fifteen neighbouring ranges shared their three nodes, so the moving hot spots kept some node's reads 26 to 39% above the mean. A bulk split now scatters
250 parts a node, not 100. In seed 5 it was 13 to 26%, and making the ranges took 47 s, not 21.

**The moves used up the relief that they brought.** In seed 3 write p99 stayed at 30 to 37 ms until they ended, and then fell to 22. The pace now [measures normal afresh](../decisions/learned-pace.md).

These four changes went into seed 5 together, so their shares are not known.

**Not fixed: the slowest new machine sets the time until even.** In seed 3, 31 new nodes were full within 95 s. The last, which lost
2.2 cores to its host, took 250, mostly near the lowest pace. Seeds 1 and 2 ended likewise, and in seed 5 all but three were full by 126 s and the last at 191. [learned-pace.md](../decisions/learned-pace.md) has the causes, and two changes that do not cure it.

**The planner kept moving the hot range** in seed 1, every 30 to 60 s. It [no longer does](../decisions/planner.md). Seeds 3 and 4 still swapped 4 and 2
other replicas for load, and in seed 4 that started the hold afresh: it was first even at 106 s.

**Old nodes' disks grew without end** in seed 1, and are now [bounded](../decisions/disk-use.md). The rewriting probably explains part of the slower "before".

| The median old node's store, in GB | After the preload | At the join | When even | Later | Any node's peak |
|---|---|---|---|---|---|
| Live data | 11.3 | 11.3 | 6.8 | 6.8 | |
| Seed 1 | 11.8 | 15.0 | 17.9 | 20.0, and rising | 21.6 |
| Seed 2 | 11.8 | 15.7 | 12.6 | 10.2 | 17.0 |
| Seed 3 | | 15.5, level for 4 min | about 12 | 10.1 | 16.9 |
| Seed 4 | 12.1 | 15.7 | 13.7 | 10.2, with the load off | 18.5 |
| Seed 5 | 12.3 | 15.7 | 13.1 | 10.3 | 17.0 |

**More nodes made clients slower** in seed 1: read p50 went from 4.1 ms to 7.0. After [a fix](../decisions/many-connections.md) it stays within 0.6 ms of
what it was. Seed 1's six stalls of 1.3 to 1.8 s came from [links that pause](../decisions/paused-links.md).

**`verify` would have taken four minutes.** With all leaders at once it takes 27 to 39 s. At 6 → 10 it raised the median second's write p99 under load from 9.1 to 11.5 ms.

**What held:** in seed 1 the planner used 0.16 cores at about 870 moves a second. Later runs reached 2,000 a second. The preload takes 2 to 3 minutes.

## The machines
Cloud VMs (AMD EPYC) with 4 GiB a core and 24 GB of free disk. Their traffic goes through tunnels that run on their own cores. Seeds 3 and 4
used the same machines, which were slower than seed 2's although larger. Cores in use, as the mean (and range) over machines:

| | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Seed 5 |
|---|---|---|---|---|---|
| Old nodes before: `drover`; the whole machine | 2.2; 3.6 (3.1–4.0) | 2.4; 3.7 (3.2–4.1) | 2.9; 4.2 (3.8–4.7) | 3.1; 4.4 (3.4–4.9) | 2.9; 4.2 (3.8–5.1) |
| Old nodes during, whole | 3.2 (2.8–3.7) | 3.2 (2.5–3.6) | 3.4 (2.9–4.0) | 3.7 (3.0–4.4) | 3.4 (2.9–4.0) |
| New nodes during, whole | 3.1 (2.5–3.5) | 2.7 (2.5–3.1) | 3.3 (2.8–4.0) | 3.5 (2.8–4.0) | 3.1 (2.8–3.6) |
| 14 load machines of 8 cores during, whole | 3.4 (2.2–5.5) | 3.3 (2.3–5.5) | 3.9 (2.7–5.4) | 4.0 (2.8–5.5) | 3.6 (2.7–5.4) |
| The most that a host took from a node, over a phase | | 0.5 | 2.2 | 3.7 | 3.5 |

Load machines were chosen before a run. For seed 2, the two of 16 that lost most to their hosts in the floor were left out. For seeds 3 and 4, three of 18 were
left out for that, and one for its p99 in the floor. Until seed 5 nodes were not chosen, but one that others could not reach was replaced beforehand.
**For seed 5 they were:** the 4 of 52 old nodes, 2 of 34 new ones and 3 of 17 load machines that lost most to their hosts in a trial were left out. The hosts may matter more than our changes:
six VMs gave a write p99 of 62 ms while three of them lost 0.3 to 1 core, and about 15 a quarter of an hour later, when none did. Seed 3's
"before" lasted 393 s because the new machines' links were slow to come up. "Growth pays" was measured [at a smaller size](rehearsal.md).
