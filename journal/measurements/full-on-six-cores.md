# The reference case on 80 cloud VMs of 6 cores

## The question
At `88259ad7` the growth of 48 nodes to 80 failed 2.6 million requests with 1.9 cores of each machine idle. The simulator now shows a cascade of relief, and [its end](../decisions/relief.md).
It cannot show whether that cascade was what failed the requests, nor how late real hosts make a sound node. Twenty machines have neither the narrow copysets nor the worst hosts of eighty.

**Does the growth at full size fail no request once relief spares its heirs, and do the leaders then stay even?**

The second run asked whether reads that are charged by their CPU time, and fewer reliefs, end the last failures. The third asked the same of the start of the moves.

## Three runs: the cascade is gone, and requests still fail
Each had fresh machines, `--memory 8GiB`, default settings, and 14 or 15 load machines of 8 cores. No answer was wrong. Together they took 519 core-hours.
The builds were rebased before they landed, so the reports name other hashes. The floor ran for 20 s at one setting, and not for 60 at its best.

| | `88259ad7` | [First](../../docs/results/full-6-cores-5544e982.json) | [Second](../../docs/results/full-6-cores-91dc7740.json) | [Third](../../docs/results/full-6-cores-94cf24b6.json) |
|---|---|---|---|---|
| Landed as | | `b6eefe8c` | `0e482448` | `fa8808ec` |
| The floor's write p99, ms | 47 | 28 | 49 | 29 |
| Write p99 before; during, ms | 159; 3,310 | 2,802; 3,015 | 147; 549 | 161; 3,342 |
| Write p99 over the whole run, at all load machines but the worst | | 101 to 164 | | 124 to 328 |
| **Failed** | 2.6 million | **814,440** | **5,864** | **304,842** |
| Of those, at the worst load machine | | 812,763 | 1,983 | 106,348 |
| Longest stall, s | 37 | 9.9 | 13 | 24 |
| Old nodes were elected, in the moves | 88,900 | 19,771 | 15,432 | 11,304 |
| Most leaders on a node | Over 2,700 | 1,667 | 2,558 | 1,858 |
| Called slow | 43 | 19 | 21 | 16 |
| First even; even for good, s | 237; never | 174; never | 157; 285 | 172; **172** |
| Excused as slow at once, after the moves | | 5 to 7 | Up to 3 | Up to 4 |
| `verify` | | Cut short | Cut short | Passed |

**No run met the target** of no failure and a p99 within 1.5 times that before. The first run's ratio of 1.08 means nothing: one load machine was seconds late throughout. It had replaced another, and had not run the floor.
In the third, one that had passed the floor was 4 s late at p99, and sets the pooled p99. The others failed 11,000 to 23,000 requests each.
**The code that landed last, `05f8e62e`, has not run at this size.** It is the third build, with reads charged as in the first, and with a repair that ends a wait for warmth.

### What failed
| Run | What was seen | What came of it |
|---|---|---|
| First | The other load machines failed 1,677 requests, and no write took them over 4 s. The first failures came as a slow processor met a compaction, and at the join. Such a node served all its 8,400 writes a second, and a third of its reads | Reads were charged by CPU time (`bda1f4dd`) |
| First | Hosts took 2.5 to 3.4 cores of some machines for minutes. Each relief of one left the others uneven | [A node that copes is left alone](../decisions/relief.md) |
| Second | Three quarters of the failures were of the first 20 s of the moves. Ten old nodes fell 300 to 1,100 ms behind | [Clients no longer burden every leader](../bugs/two-late-nodes-burden-every-leader.md). A node without room has 16 ranges moving, and not about 90 |
| Second | One report of 1.1 s had 785 leaders evicted, nearly all to one heir | A node must be stuck for 1.5 s |
| Third | [Single nodes whose hosts took 2 to 3.8 cores](../bugs/a-host-takes-cores-and-requests-fail.md) served all their reads, and half of their writes or fewer, also before the join | The charge by CPU time was removed (`05f8e62e`) |

*Wrong guess, made for the second time:* that reads are held back by mistake. Serving them takes 0.13 cores, and they are charged 1.5. But with the true charge the harm seems to go to the writes, as it did [on 4 cores](full-on-four-cores.md).
The runs had different hosts, so that is not proved. Nor was the limit on moving ranges measured alone.

## Where the time goes, in the third run
The limit for the moves is 6.8 GB into each new node at the 150 MB/s that one stream has carried.

| | Measured | The limit |
|---|---|---|
| The moves | 170 s, **3.8 times the limit.** Nine tenths took 102 s | 45 s |
| Half of the new nodes; 90%; the last, have half of their bytes | 59; 67; 83 s | 23 s |
| They have 97% | 104; 142; 156 s | 45 s |
| A write before the join: typical; slowest 1%, ms | 30; 161 | The floor: 14; 29 |
| A write, until nine tenths had moved | 41; 3,342 | The same |
| A write, once even | 35; 186 | The same |
| A read before; in the moves | 16; 95, and 26; 3,523 | 8; 18 |

| Mean of 6 cores, until nine tenths had moved | The node | Network and kernel | Stolen | Idle, or waiting for the disk | A sync is under way | Snapshots, MB/s |
|---|---|---|---|---|---|---|
| Old, before the join | 2.3 | 1.2 | 0.2 | **2.1** | 54% | |
| Old | 2.2 | 1.3 | 0.2 | **2.2** | 56% | 27 out |
| New | 2.1 | 1.5 | 0.2 | **2.1** | 65% | 61 in, 20 out |

| Share of a node's CPU, in profiles of 15 s | Six old, before | The same, in the moves | Four new |
|---|---|---|---|
| The loops | 33% | 34% | 22% |
| Clients' connections, with reads from memory | 16 | 15 | 8 |
| Pebble's flushes and compactions | 16 | 10 | 1 |
| Committing to Pebble | 8 | 6 | 5 |
| The pools of readers | 7 | 8 | 3 |
| Go's scheduler; its collector | 6; 1 | 7; 1 | 5; 0 |
| Warming | 4 | 1 | 1 |
| Under `kv/snapshot` | 0 | 7 | 17 |
| System calls, within any of these or elsewhere | 19 | 18 | **46** |

The other two runs' shares are within four points of these, but for warming, which took up to 8%.

**Machines mostly waited.** A new node took in 24 snapshots a second, with two cores idle. Its steady pace is 80 MB/s, which is itself 1.9 times the limit, and it reached 61.
**The last ones were last** for different causes. Two of the last four had hosts that took 0.9 and 1.5 cores, where the median took none. The other two had sound hosts, and we infer that they waited for old nodes without room.
In the second run, which had no limit on such nodes' moves, the last 10% of the nodes took 9 s, against 14 here, and the moves ended at 147 s. Here 1,680 more moves than the least followed.

**What to look at first:** a node that is behind shows three loops that are always busy, while it uses no more CPU than before, and its machine has 0.6 to 1.3 cores idle. So the loops wait, for each other or for a core. A profile of CPU cannot tell which.
