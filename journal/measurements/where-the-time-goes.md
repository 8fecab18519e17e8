# Where the time goes at full size

## The question
`full` has not run since reads left the loop and the rules for overload changed. A quarter of it shows neither a planner with 70,000 ranges, nor moves of 216 GB, nor the worst hosts of a large draw.

**At 48 → 80 machines, how far are the growth and its requests from the hardware's limit, and where does the rest go?**

## The answer: the old nodes are overloaded before anything moves
One run of [`af6abcae`](../../docs/results/full-af6abcae.json) with the default settings: 80 VMs of 4 cores, 15 load machines of 8, 181 GB, 400,000 writes and 1.5 million reads a second.
**It failed: 36.9 million of 949 million requests,** 2.9% of those in the minute before the join. No answer was wrong, everything was read back, and all replicas agreed.

| | Measured | The limit, and how it is counted |
|---|---|---|
| **How long** | | |
| The moves: 6.8 GB into each of 32 nodes | 184 s, **4.1 times the limit** | 45 s: one TCP stream between two of these machines carried 150 MB/s (86 to 240). A disk wrote 609 (223 to 878) |
| Until even | **Not in 363 s** | The same |
| **Requests: typical; slowest 1%, in ms** | | The floor, for 60 s on the same machines |
| A write, before the join | 96; failed | 14.4; 58. In a run of 8 s its p99 was 33 |
| A write, until nine tenths had moved | 136; failed | 14.4; 58 |
| A read, until nine tenths had moved | 40; failed | 7.9; 31 |
| **Phases: half of the machines; 90%; the last, in s after the join** | | |
| A new node has its first snapshot | 2; 3; 3 | |
| It has half of its bytes | 89; 93; 97 | 23 |
| It has 99% of its bytes | 171; 182; 184 | 45 |
| It has 95% of the leaders that it had at 195 s | 172; 177; 191 | |
| An old node has shed 99% of what it sheds | 176; 181; 184 | |
| **A machine's 4 cores up to the 90%, in percent: old; new** | | The floor's |
| Computing: the node's own code | 30; 18 | 3 |
| The node's system calls, for sockets and files | 14; 17 | 11 |
| Sending: the VMs' tunnel, and network interrupts | 17; 17 | 12 |
| Other programs and kernel threads. Our sampler is 2 | 11; 14 | 6 |
| Waiting for the disk, with nothing else to do | 1; 1 | 4 |
| Waiting for the host, which took the core | 7; 6 | 11 |
| Idle | 20; 27 | 43 |
| **Waiting, in percent of that time: old; new** | | |
| Some thread waited for a core | 57; 53 | 26 |
| Some thread waited for the disk | 5; 4 | 10 |
| A sync of the log was under way | 46; 60 | |
| Loops were in a round, summed over a node's two | 146; 91 | |
| **Why the last were last** | | |
| The moves' tail is 2 s | Slower machines: hosts took 8 to 21% from the last four new nodes, and 1 to 6% from the first five | |
| "Even" never came | Waiting for others: up to 24 nodes were slow at once, and leaders kept moving. They were even about 40 s after the load ended | |

Each machine recorded `/proc` and its node's metrics every second. Shares of cores come from the kernel's ticks, and the floor's add up to only 90. A failed request counts as 10 s.

## What stands in the way
1. **The nodes are busy, so each needs less to do.** Before the join a node took 1.80 cores, against 1.39 in `quarter` for the same requests. It has 4.5 times the data, and read its files 3,500 times a second against 350.
   In four profiles, reads that missed the caches took 6 to 21% of the CPU.
2. **Relieving slow nodes costs the others.** Hosts took a tenth or more from 10 of the 48 old nodes. At the join their median led 544 ranges, and the others' 1,744, where 1,458 is a fair share.
   Leaders changed 17,996 times in the minute before, and warming caches for that took 8 to 14% of the CPU. Nodes were called slow 98 times. We infer that this feeds itself, as in [the runs of 0.3.0](full-on-four-cores.md); no run has tested it.
   The new rule for weights is a suspect: [in a model of noise that goes from node to node](test-changes-with-the-beat.md), it lowers 20 weights where the old one lowered 3.
3. **Moves mostly wait.** A new node took in 37 MB/s of a budget of 89, with 7.1 snapshots under way and 14 queued. So a snapshot of 2.6 MB takes 0.5 s, which the link carries in 17 ms. What it waits for was not measured.
4. **The load machines are near their limit too.** They used 5.5 of 8 cores, and dropped 6.8 million of the failed requests. Of those, 5.1 million were on one whose host took 1.6 to 2.3 cores. They also repeated 401 million refused attempts.

Within a node, the median write took 47 ms while the log's sync took 1.5 and a round trip 3. The rest is queues and waits for a core, there and at its followers.

*Wrong guess:* that `quarter`, with 646 failed requests, says how `full` goes. With 10 GB it reads almost nothing from files. The next trials on 12 machines should have 45 GB.

## How far this can be trusted
- It is one run. Builds of 0.3.0 failed 1.6 and 6.8 million requests, on other machines. **Whether this build is worse is not known:** that takes both on the same machines.
- The load began about half a minute after the preload, while six nodes still counted as slow. The method is to wait until none does.
- The floor's linger was 4 ms, without trying others. One of 16 load machines was left out, for twice the median's read p99.
- The first preload [starved the planner](../bugs/polling-status-starves-the-planner.md), and was started again on the same ranges. That build lacks the fix, which matters only while ranges are missing from the planner's view.
- No higher load, larger data or fault was tried, since the plain run fails.
