# A planner that is short of CPU, and a million real ranges

## The problem
[An earlier growth](a-planner-for-a-million.md) to 240 nodes had no planner for 45 s, and nobody knew why. An eighth of that run shows it on 4 cores: 18 → 30 nodes, 30,000 ranges and 14,250 requests a second.
The load alone takes 81 to 95% of those cores. The planner was lost within 10 s of the join, and there was none 35 s later.

## What was found
Each cause hid the next. The shares are of profiles taken during the trouble.

| Cause | How it showed | Change |
|---|---|---|
| Each late heartbeat, and an accused node's timer, walked all replicas while the loops stood still | 11% of the CPU | Walks go 256 replicas at a time, and news that comes meanwhile adds one pass at most |
| Each move makes a peer for a moment, and so more walks | 8% at 240 nodes, with nothing wrong | A peer that shares few ranges has a list of them |
| A turn neither read nor sent until its end, but did let support run out | Two rounds in 2.7 s | A turn of over 25 ms sends and reads between steps, and steps the system range |
| The system range waited behind thousands of others | Read in the code | It has a shard of its own, and needs no slot to campaign |
| Each range repeated its heartbeat every 200 ms to a node that was seconds behind | 68 MB of queued messages on three nodes, and over a third of their CPU in the collector. That they were heartbeats is inferred | The repeat waits for the link's delay |
| Small moves began 48 to a target, and could queue for 500 ms | 350 to 570 under way moved about 150 a second, as 40 to 90 did | They begin with four, and are late 170 ms after the quickest. Ranges of 1 MiB are as they were |
| A node that had started looked at all its replicas four times a second | 15%, with 60,000 replicas | It looks at 256 of those that are still behind |
| Control work got 100 µs of each round, however long that was | Nodes that ran counted as silent | It gets an eighth of its wait, up to 10 ms |
| After a restart of all, each node took in the map from its relay and from three partners, at full speed | 24% | Gossip brings four batches a second, and any reader rests in proportion to a batch's time |
| A new planner's passes followed each other at once, all nodes were let in with their surveys, and those whose reports waited counted as silent | 240 nodes: over 200,000 ranges counted as unavailable for two minutes, though clients were served | Passes rest, a survey keeps its turn, a waiting report counts as heard, and nodes report less often while answers are late |
| A report that had timed out could be taken in after its successor | 15 ranges counted as unavailable for 50 s. The cause is inferred | It is dropped |

These came from arithmetic for 1,000 nodes:

- **Reports** are 2,000 a second in all. At 25 a second for each node, the calls alone would take several cores.
- **Gossip** compares 32,768 routes a second. A new partner costs 4 MB with a million ranges, and each node took one every second.
- **A new planner** answers while it reads the map, and counts outages as they come and go.
- **Joins** that wait together share one change of the member list.
- **A start** asks 16 addresses of a longer join list. The benchmark's lists name every node.
- **A split** gives each leader as many keys as end within half a second, with their elections and the planner's hearing of them.

## Measurements
Other work kept the machine's cores busy throughout. Each figure is one run.

| A million ranges on 30 nodes and 32 cores | |
|---|---|
| Cutting them from one; until even | 61 s; 62 s, under one planner |
| Resident memory: a node with 100,000 replicas; the planner's | 0.9 GB; 2.8 GB of 8 allowed |
| From the planner's kill: until there is another; until it has all surveys, and `status` answers | 1.1 s; 15 s |
| `status`; the heat map; `ranges --json` | 0.02 s; 1.7 s; 20 s |

| `BenchmarkGrowthToAThousandNodes`: 1.2 million moves, without the calls | In all | A second, if it takes 10 minutes |
|---|---|---|
| The planner holds | 728 MB, and the map | |
| It plans; takes in reports | 16 s; 39 s | 0.09 of a core |
| Its longest pass; its longest `status` | 0.23 s; 0.02 s | |
| Each node's map | 90 MB | |
| Each node reads; merges that | 127 MB; 4.6 s | 210 KB; 0.008 of a core |
| A relay, for each reader | 1.0 s | 0.002 of a core |

| 144 → 240 nodes, 240,000 ranges, a quarter of the benchmark's rates | |
|---|---|
| Cutting; moves a second | 73 s; 470, under one planner for the 110 s that were run |
| Write p99 during moves, with the load on cores of its own | 56 to 73 ms |
| A node's dials a second: at the join; at a restart of all | 15; **about 40** |
| All restarted in mid-growth, until at most 16 ranges counted as unavailable | **100 s** |
| From the planner's kill until there was another | 2.9 s. **It had no whole view two minutes later** |

The changes for that last row were not tried at that size.

The small form of `bench thousand`, 24 → 40 nodes with 9,582 ranges on 4 cores, failed no request. Moves went on 4.9 s after the kill, and the median node had 7 peers. **It missed the limit of 20 dials a second,** with 27.5. [The cause was found later](former-peers-are-not-redialed.md).
It was even after 231 s, where a run before the rests of the planner and of the map's readers took 81. Other work shared the cores in the later run, so how much of that is their cost is not known.

Cutting 8,000 ranges on six nodes took 7.6 and 10 s with 0.2.0, and 11 s twice with this build. Both make the same moves, and both wait 3 s for further nodes to join. A report of 24 s against 13 was not reproduced.

## What failed, and wrong guesses
- **That walks were the cause.** With only those mended, and the system range first, the planner was lost just the same.
- **A gap between elections that follows the loops' lag,** up to 6.4 ms. 36 nodes with 8,000 replicas each were restarted on 4 cores. After 70 s they had won 118,000 elections and kept 64,000 leaders. It was dropped without a run of the old gap beside it.
- **A million ranges on 12 nodes and 4 cores** slowed to a crawl at about 200,000, twice, with a new planner every few seconds. That was before the last five changes in the table.
- **A load beside hundreds of nodes** gets one process's share of the cores, and falls behind although the nodes answer in 50 ms.
- **Fewer dials at a restart of all.** With longer pauses between a start's questions about its disk, 40 nodes made 21.8 a second. With those and longer pauses after a refused connection they made 29.1, so the runs differ by more than either gains. Only the first stayed.
- **A hang of `Warm`** was once seen after a split at 1,016 keys. 600 calls on 20 such clusters all returned.

## What is left
- **A storm of elections ends slowly on a node with a tenth of a core and thousands of replicas,** since about half of the new leaders step down again. Why they do was not traced.
- **A start asks every node that it ever had a link with** about its disk, and moves make that most of a large cluster. Asking fewer would find an old disk later, so it stays.
- Each of the planner's passes goes through all members. A store in doubt looks at all its replicas, for a ninth of its time at most.
- The readers of a relay that restarts are sent the whole map as it regains it.
