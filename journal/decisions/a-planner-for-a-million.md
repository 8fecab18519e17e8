# A planner for a million ranges, and moves that follow the CPU

## The problem
- With a million ranges a new planner needed 2 s to load the map, and 7 to 11 s for the surveys, which all came at once. A report times out after 1.5 s.
- A cursor into the range map meant nothing to another source, so each change of planner, relay or partner in gossip cost the whole map: 62 MB.
- 48 nodes on 4 cores, founding 16,000 ranges with no client, lost their planner and had none 70 s later. Profiles showed why:

| Cause | Change |
|---|---|
| A bulk split gave up waiting for its first ranges to spread, and cut all 16,000 on three nodes | The wait outlasts a change of planner, and grows with the cluster |
| Any sync had every peer probed. A node with nothing to do took 6% of a core | A peer from which none of Raft's messages has come gets five probes a second, if the node has over four peers |
| The planner ordered 48 moves for each target, whatever became of them | Each node has a window, which shrinks when a move takes over 500 ms to begin |
| Each `status` without a planner had all 48 addresses ask all 48 members | 12 addresses are asked. In a cluster of over 16, a census serves later callers too |
| Swaps and flights from slow nodes made all nodes peers | See [the list of copysets](listed-copysets.md) |

## The rest of the design
- **Surveys go in turns** of 65,536 replicas. A node begins when it is told the new tenure, so the planner only has to withhold that, and nodes of 0.2.0 obey too.
- **A growth goes on before the surveys end.** The map gives each node's count of replicas, and any range that has been reported may move.
- **A reader says which routes it has,** in four bytes each, and is sent the rest. Equal maps see that by one sum. A hash for each page was dropped by arithmetic: the 19,000 moves
  that a large growth has under way touch over half of the pages. A version that all sources share was dropped because nodes also learn routes from their own replicas and from lookups.
- **The row cache lends the heap** 1,125 bytes a range on the planner's node, in whole stripes, and up to three quarters of itself.

## Measurements
Other work shared the machine throughout, and each figure is one run.

| Founding 3,000 ranges on 48 nodes and 4 cores | Moves done after 25 s |
|---|---|
| Before | 2,963 |
| With the window, which then began at 4. Nodes got their several loops in the same step | 4,097 |
| And fewer probes | 5,581 |

The coordinator alone, with a million ranges and 1,000 nodes, loads the map in 2.3 s and orders its first move 4.3 s after its start. No report waits over 0.44 s.

| `bench thousand`, 144 → 240 on 32 cores | 3,600 ranges, 1,425 requests a second | 12,000 ranges, 2,375 a second |
|---|---|---|
| Until even; moves ÷ the least | 21 s; 1.005 | Not within the 150 s that were left |
| From the planner's kill until moves went on | 5.2 s | Not recorded |
| Peers: median; most | 7; 14 | Not recorded |
| Failed requests; wrong answers | 0; 0 | Not recorded |
| Until whole after a tenth, and all, were started again | 4.3 s; 8.4 s | Not reached |
| A node's dials a second in the worst 10 s | **70, where 20 are allowed** | Not recorded |

In the larger run, the cluster had no planner within reach for about 45 s of the moves, and then finished them by itself. That began with a pause of the planner's process, while builds shared the machine. It was not traced.
Nor were the dials. Each node there has all 240 on its join list, and a start asks all of that list, so the restart of all is the suspect.

## Wrong guesses
- **That the window should start small.** Three tests of the balance then failed, so it starts full.
- **That a planner began when it was started.** On a starved core it took 15 s to load the map, and so was past its wait for the surveys before any had come.

## What was left
[The next entry](a-planner-that-is-short-of-cpu.md) goes on from here.

- **Each pass still goes through all members:** 6 ms of every 100 for 1,000 nodes. `status` counts all outages, and the heat map, a backup and a scan that skips unavailable ranges list all ranges.
- **A million real ranges have not been cut.** Splits wait for the spreading and for their elections, and not for a node's lag. Elections have no limit on a node.
- A planner is replaced whenever its node is a second late, which on a full machine was up to ten times in a run.
- Where all CPUs are full with no moves at all, as with 80 nodes under load on 4 cores, nothing here helps.
