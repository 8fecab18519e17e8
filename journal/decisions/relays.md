# Relays, and what else a thousand nodes need

**The problem.** The run `thousand` grows 600 nodes to 1,000, with 250,000 ranges, and kills the planner half way. [beyond](../measurements/beyond.md) expected a change of planner to break first, since a new planner sent every node
the whole range map. This entry is the preparation for that run: what we found by reading, by a benchmark, and with up to 150 real nodes on one machine. That machine had a load of 100 to 300 from other work, so the times are rough.

## The news
A copy of the map is 14 MB, with keys of 14 bytes. A change of planner was only one of four occasions on which the planner's node sent that much to everyone.

| Occasion | Sent by the planner's node, by arithmetic |
|---|---|
| The bulk split, on 600 nodes | 8 GB or more |
| 400 nodes join, with empty maps | 6 GB, and a member list of 130 KB to every node after each change |
| 300,000 moves, which every node hears of | 15 to 60 GB, depending on how many of a move's steps fall between two reports |
| A new planner | 14 GB |

| Option | Why not |
|---|---|
| Digests of pages, as we had planned | They cure only the last row, and not in this run. A node is some thousands of moves behind a planner that was killed in a growth, and those touch about half of the map's 5,500 pages |
| A budget for all that the planner sends | At 32 MB a second, maps would be three or four minutes behind after a split or a join |
| Gossip with random peers | A cursor belongs to one map, so each new peer costs a whole copy |
| **Each node reads one other node's feed** | Kept |

Only the last was built. It needs no new format, since nodes could already read each other's feeds for times without a planner. The relay follows from the node's ID: the first of each 16 IDs is the relay of the others,
and the first of each 256 that of those relays. Nodes 1 to 15 read from the planner, so nothing changes in a small cluster. At 1,000 nodes the planner has 33 readers, no relay has more than 30, and news passes two relays at most.
A node whose relay is silent for 3 s asks the planner, so the worst case is the old design. Relays begin with cluster version 0.2.0, because 0.1.0 cannot be asked to leave the map out of its reply.

With 48 real nodes and 250,000 ranges, the split had relays n16 and n32 send 491 and 478 MB to their 15 readers each. In a later run, the planner that followed a kill sent 235 MB, which is a copy for each of its 17 readers and not for 47.

**What still grows.** Every node still hears of every move, so its traffic during a growth follows the cluster's rate of moves. The simulator has too few nodes for relays, so only `TestANodeGetsItsNewsFromItsRelayOrElseFromThePlanner` and the runs below exercise them.

## A new planner's first seconds
Every node sends a new planner a survey at once, and gives up on a report after 1.5 s. `BenchmarkNewPlannerOfAThousandNodes` absorbed the surveys in 9.0 s, more than half of it under the coordinator's lock.
Two thirds of the routes come from followers and hold no news, and each was looked up in the map twice. With those left out, it takes 2.8 s. The start takes 1 to 2 s, a pass 10 ms, and a status 5 to 23 ms. Each figure is one run.
A million ranges would take four times as long, and the surveys would then have to be spread over time.

While there was no planner, each node also asked 16 random others for it, ten times a second and mostly on new connections, and after one second began to read whole maps from random peers. An ordinary election takes longer than that. Both now wait for 2 s.

## The planner that would not stay
This we had not foreseen. With 48 real nodes and 250,000 ranges, the planner's work made its node answer later than its peers. It was found slow, and shed its leaderships, the system range included.
The surveys then made the next node slow. After a kill, the planner changed five times in 27 s, and had not stopped when we did.

A node that is merely slow now keeps the system range, for which no client waits. It still loses it if it is so far behind that its peers shun it (`slow_planner_stays`). The price is that a starved node goes on planning, slowly.

We made that run twice more. In one the split took 267 s, where the first had taken 86, and our time limit ended it before the kill. In the other it took 102 s, the planner changed twice during it, and the one that followed the kill
stayed for the 30 s that we watched, though it was found slow. In none of the three did the leaders get even within the 45 to 100 s that we waited: some node was always slow, and each had 5,000 leaders to shed and get back.

## Probes
A node with a hundred writes a second sent each peer 143 [probes](slow-nodes.md) a second, and answered as many. A node that commits fewer entries than it would send probes now probes a peer only every 49 ms, until one window finds that peer late.
The verdict still takes eight late windows, so it rests on frequent probes as before. A node under the main job's load is not affected.

| 48 nodes, each with 100 writes and 375 reads a second; two runs each, alternately | A node's packets a second | Its CPU, in percent of a core |
|---|---|---|
| Every 7 ms | 3,058; 3,255 | 15.9; 15.3 |
| Now | 1,922; 1,620 | 15.0; 15.4 |

That saved no CPU on loopback, where waking up is what costs. We keep it for the packets, which are dear between cloud VMs. The load's sends were slowed to the rate for each node that 1,000 connections would give.

## Smaller things
- Without TLS, other nodes' calls counted against a node's limit for clients, which is 1,024 connections with `--memory 512MiB`. The planner's node would have closed its clients' connections to make room.
- The coordinator encoded the member list for each report that lacked it, under its lock.
- A bulk split waited a minute at most for its first ranges to spread. It now allows half a second for each node, if that is more.
- Left as it is: a starting node asks every member what it has seen of its disk, so 400 joins make 300,000 short connections. A list of all ranges is 63 MB of JSON, which needs a node with more than `--memory 512MiB`.

## Rehearsals
These followed [the documented steps](../../docs/internals/many-machines.md#the-thousand-run), with 25 to 50 ranges for each node and not 250. "Rates" are a share of the real run's, for each node. One of 24 to 40 nodes is left out: it only served to take a profile.

| Nodes | Rates | Disk | Failed requests | Until even | A node's control traffic before; during; after, bytes a second |
|---|---|---|---|---|---|
| 48 to 80 | 50% | Shared, and stalling | Not counted | **Never:** eight cores were saturated, so leaders stayed put | |
| 48 to 80 | 100% | 4 GB in memory, **which filled** | 398,449, the first for lack of space | 24 s, with every node excused | 2,562; 29,578; 5,442 |
| 48 to 80 | 10% | The same, with room | 0 | 20 s | 2,122; 22,567; 2,727 |
| 90 to 150 | 10% | The same, **which filled** | 157,472, the first for lack of space | 89 s, with every node excused | 3,570; 12,367; 5,060 |
| 90 to 150 | 5% | The same, with room | Not counted: our time limit ended it | After about 50 s, but **never for a whole minute** in the next four | |

No run that was checked had a wrong answer. Two were "even" only because nearly full nodes are excused, so `thousand` now counts it as a miss if more than a twentieth of the nodes are.
A node at the full rates took 14 to 18% of a core, and one at a tenth of them 9%, mostly to wake up. So forty nodes may be too many for eight cores.

**What we expect to break next** is in the last row. Nine nodes were found slow at some time, with the machine's load at up to 500. Each shed its leaders on its peers, which were then over their shares for some seconds, and the minute began again.
With 25 leaders a node, two are enough for that. The real run has ten times as many leaders, but also seven times as many nodes that can be slow.
