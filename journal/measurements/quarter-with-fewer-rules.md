# `quarter` with fewer rules

## The question
[With cheap reads alone](quarter-with-cheap-reads.md), this run failed 11,502 requests, on 1.47 cores a node. Since then nodes keep [a beat](../decisions/the-beat.md), overload has fewer rules, and moves go at a faster pace.

**With those, does the growth now hold on machines of 4 cores? And what do shelves change there?**

One machine cannot say: its packets are nearly free, and no host takes a node's time.

The smallest cluster that has the reference case's peers and load for each node is 12 → 20, with four load machines of 8 cores, chosen from six. The build is `1736a285`.
It runs twice on the same machines, with default settings and then with `--layout shelves`. The floor runs just before each.

## The answer: the moves are fast enough, and the tail is not
Two runs were started, and both missed their limits: [default settings](../../docs/results/quarter-1736a285.json), seed 503, and [shelves](../../docs/results/quarter-shelves-1736a285.json), seed 504. In the second, every node had 16 to 18 trays.
No answer was wrong, and all data was read back. The machines were AMD EPYC, with `--memory 8GiB`, and the sampler and profiles were as before.

| | Default | Shelves | Limit |
|---|---|---|---|
| The floor: linger; write p99; read p99, ms | 2; 19.4; 13.9 | 4; 23.6; 14.6 | |
| Write p50; p99 before, ms | 18.4; 116 | 19.5; 99 | |
| Write p50; **p99 during,** ms | 21.1; **143** | 21.5; **123** | |
| That p99 over the floor's | **7.4** | **5.2** | 2 |
| Write p50; p99 after, ms | 12.9; 40 | 12.9; 45 | |
| The hot range's p99 before; during, ms | 2,097; 1,139 | 42; 700 | |
| Read p99 during, ms; over the floor's | 35.1; **2.5** | 22.8; **1.6** | 1.5 |
| Failed; refused; the slowest request | **646; 358,695; 10 s** | 0; **283,152; 8 s** | 0; 0; 1 s |
| An old node's cores before the join | **1.39** | **1.32** | 0.9 |
| Until even, s | 78. It was first even after 59 | 50 | 90 |
| Called slow; moves over the least | 5; 1.01 | 3; 1.00 | 5; 1.05 |
| Elections; new leaders in the minute before the join | 1; 4,294 | 1; 2,613 | |

Each run was even with one node excused as slow. The load's own lag was at most 3.3 ms at p99 during the moves, and neither report calls it the limit.

**One run of each does not show that shelves are better.** They saved 5% of a node's CPU, and the other differences are within what these hosts do. Nor is the earlier run a fair comparison: its hosts took more, 0.44 to 0.56 cores of an old node.

The floor's figure is the higher of the two middle load machines'. Its short runs, with a scatter of 2, had write p99s of 15 ms at a linger of 2 and 20 at 4. One more, at 1, had 15.
Before the second run they had 225 and 22, so 4 was chosen, probably because of one stall. Against the first floor, shelves would have 6.3.
Of the six load machines, the two that had lost most to their hosts were left out each time. None had twice the median's p99. In the first run the four began up to 15 s apart, which eased its cold start.

## Where a machine's CPU goes
Means over the old nodes. Softirq is partly within the processes' time.

| | The floor, at 2; 4 ms | Default: before; during | Shelves: before; during |
|---|---|---|---|
| The process, cores | 0.61; 0.46 | 1.39; 1.25 | 1.32; 1.31 |
| Of that, in the kernel | 0.46; 0.33 | 0.43; 0.41 | 0.44; 0.47 |
| The network's tunnel | 0.29; 0.21 | 0.40; 0.42 | 0.40; 0.40 |
| Softirq | 0.15; 0.10 | 0.19; 0.20 | 0.18; 0.20 |
| Stolen | 0.18; 0.20 | 0.24; 0.24 | 0.36; 0.34 |
| Idle | 2.49; 2.72 | 1.24; 1.34 | 1.23; 1.26 |
| Packets handed to the tunnel a second | 3,900; 2,100 | 8,700; 9,700 | 8,700; 9,300 |
| The log's syncs a second | | 285; 337 | 265; 280 |
| The median beat, ms; during, with the new nodes | | 1.97; 1.91 | 2.0; 2.0 |

- **The beat is at or near its longest, 2 ms, and packets fell by only 15%,** from 10,200. The floor sends under half as many at the same 2 ms. After the growth the median beat was 1.4 ms.
- New nodes took 1.3 cores during the moves, half of it in the kernel. Populating huge pages was 13% of their profiles, and 8% on shelves. Snapshots were 16% and 19%.
- The worst node lost 1.0 to 1.3 cores on average. A load machine took 2.4 cores and lost 0.5 to 0.8, and in the worst second 4.0 in the first run and 2.5 in the second.

A request cost 35 µs before the join, and 33 on shelves. These are four old nodes' profiles of 20 s, at 39,600 requests a second:

| Part, µs a request | Default | Shelves |
|---|---|---|
| The loops: Raft, and the rest of a replica's turn | 6.2 | 6.5 |
| The loops: applying; all else | 2.3; 2.0 | 2.9; 2.1 |
| The committer | 3.1 | 3.9 |
| Flushes and compactions; folding | 5.5; 0 | 0.1; 3.3 |
| Writing and syncing the log | 0.9 | 0.7 |
| Peers: reading; sending | 1.4; 1.2 | 1.3; 1.4 |
| Clients: reading; sending answers | 1.8; 1.3 | 1.9; 1.2 |
| Serving reads; the pool | 2.8; 0.7 | 2.5; 0.7 |
| Go's scheduler; its collector | 1.7; 0.5 | 1.6; 0.4 |
| All else | 1.1 | 1.2 |
| All; of that, in system calls | 32.5; 7.2 | 31.6; 8.1 |

## What was refused, and why
**The failures came in a backlog of the hot range,** and each load machine's first was one of its keys. Other writes took over 1 s only in the first 35 s of load. The nodes counted no refusal at all, so the clients refused, for want of credit. The load does not record when. These are the spells in which the hot range's p99 was over 0.9 s:

| Run | Seconds from the join | Its worst p99, s | Its leader |
|---|---|---|---|
| Default | -90 to -80 | 10, with all 646 failures | Credit of 6 to 23%. Its loops were busy for 1.9 s a second, and it lost under 0.5 cores. Another node had just lost 2 cores for seven seconds |
| Default | -30 to -24 | 4.2 | The same node, in the same state |
| Default | 4 to 6 | 3.1 | Leadership passed to a new node |
| Shelves | -109 to -102 | 7.9 | Credit of 6 to 13%, loops busy for 2.0, and 0.5 to 0.8 cores lost |
| Shelves | 9 to 10 | 1.6 | A new node, which lost 1.2 cores |

So in the long spells **the leader's loops were busy for 2 s a second, while its host took under a core.** It served as few as 9,000 to 16,000 writes a second, where the hot range alone has 20,000.
Twice it was called slow, and the hot range left it 9 s later. In the spell that failed requests it was not called slow, and kept the range.

## The tail of the other writes
It is much the same before the join as during it, and falls to under half with 20 nodes. So the moves add about a quarter, and the rest is there at 12 nodes.

- Even in its quiet seconds a node's own write p50 is 12 to 14 ms, and its p99 about 46, in buckets that double. That is already twice the floor's p99.
- A second's write p99 ranks with the worst node's sync p99 (0.8 in both runs), and little with the worst steal (0.14 and 0.52). It does not rank with flushes or compactions.
- In the first run 60 of 139 seconds had a p99 over 100 ms. The worst node led the hot range in 21 of them, and had lost over a core in 15 others. On shelves these were 36 of 111, 3 and 18.
- Some machines are slower without steal. With about the same requests and under 0.05 cores stolen, one node's loops were busy for 1.36 s a second and another's for 0.56.

**Weights swing.** In the first run the node that lost a core throughout went to 0 three times, and back to 1 after each. It gave up and took back about a thousand leaders each time.
The hot range's first leader went to 0 once, and a third node to 0.86.

**Not known:** the weights on shelves, since that record was fetched before it had been closed. The log shows two nodes called slow during the load. No single write was traced.
