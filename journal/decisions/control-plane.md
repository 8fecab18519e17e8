# The control plane

The problem: something must know every range in order to plan, every node must be able to find any key, and neither
may cost anything that grows with the number of ranges while idle, or be needed for serving.

Figures are single runs on one 32-core machine that other work kept at a load average of 35 to 85, with nearly empty
ranges. They show that the control plane is not the limit. They say nothing about latency.

## Reports go up, orders come down
A node sends the planner what changed: once a second when idle, and at most every 40 ms when the store has news. The
reply carries the atlas's changes and, if it is newer, the roster. Orders are separate calls, so they do not wait for
a report.

Unacknowledged news waits in a map by range, so it is bounded and needs no sequence numbers. A new planner has a new
random tenure. A node that sees one goes through all its replicas, holding the loop for about 100 µs at a time. Until
all have done so, or have been silent for 3 s, the planner neither plans nor answers `status`.

- 6 → 10 nodes, 8,750 ranges, about 25,000 writes/s: 10,502 moves (the least is 10,500), even after 11 s. Serving
  reports, planning and sending orders took 0.44 s of CPU in 8 s on the planner's node.
- 48 nodes, 70,000 ranges: `status` 16 ms, `ranges --json` 1.7 s, `verify` 6.4 s. After `kill -9` of the planner, the
  first `status` took 4.2 s and was complete.

The planner writes the system range through its own replica, by compare-and-set, and not through a client. It leads
that range by definition, and a join has to come to it anyway. So the control plane does not depend on routing.

## The atlas is pages of bytes, and its feed has no log
Ranges did not merge then, and [a merge](merges.md) makes a new range, so a range's first key names it as well as its ID does, and one sorted index is enough. Routes
stay encoded, up to 64 to a page: 95 bytes a range with 20-byte keys, and 6,400 objects for 70,000 ranges.

The plan was a bounded log of changes, with a full copy for readers that fell behind. Instead each route and each page
carries the number of its last change, and a reader sweeps for later ones. A full copy is a sweep from zero, so there
is one mechanism and nothing to overflow. A reply holds 64 KiB at most, since a new planner sends everyone a copy.

With no planner, nodes read each other's feeds, and a miss asks the replicas of the range before the gap. The atlas is
not saved: each node's replicas are its part of it. The roster is saved, because it is how peers are found.

## "Even" is checked against each node's own count
No garbage is not enough: a replica that has not heard of its removal is not garbage yet. So each node's own count of
replicas must also equal the planner's. In the first real run this check found 13 removed replicas that a bug in the
store never retired. When counts differ for 3 s with nothing moving, the node goes through its replicas again.

Moves are counted by the leaders that end them, as running totals, and the system range remembers what it has counted
from each. Counting what the planner saw would lose the moves that end while it changes, and flatter a benchmark.

## A bulk split goes in stages
Cutting 70,000 ranges on 3 nodes of 48 would need about 197,000 moves. So `split` first cuts 2 ranges a node, lets them
spread, cuts to 40 a node, lets those spread, and then cuts the rest.

| 8,750 ranges on 6 nodes | Moves until even, founding included |
|---|---|
| Every nth key, balancing left on | 1,201 and 647 in two runs |
| Equal, nested parts, balancing held during each cut | 193 |

The first try had two faults. The second stage's keys did not include the first's, which left slivers that counted as
whole ranges. And the planner took the nodes that split first for overloaded, and moved replicas off them.

70,000 ranges on 48 nodes then took 23 s and 377 moves. That left hundreds of neighbours on the same three nodes, so the
first stage is now up to 100 ranges a node: see [placement.md](placement.md).

## Who is dead
A store that answers at a listed address with a new token replaces the old one at once. The planner calls the address
first, so a mistyped `--advertise` evicts no one. The old store may still come back, since its disk is intact and may
be some range's only way to a majority. A retired one may not. Dead is in the roster, so a new planner does not start
the wait again, and a planner that was itself paused does not count that time against anyone.

## Control traffic for each node
What a mean node sends and receives in a second. The Must is at most twice as much at 1,000 nodes as at 80.

| Nodes, ranges | 10, 8,750 | 80, 70,000 | 1,000, 1,000,000 | 1,000 ÷ 80 |
|---|---|---|---|---|
| Real processes, idle, at `fa8c010`: TCP payload, bytes | 3,138 | 3,033 | | |
| The same: with all headers and acknowledgements; mean peers | 11,117; 7.0 | 10,402; 6.3 | | |
| Simulated, at `599c48e`: median peers, and most | 9, 9 | 8, 23 | 9, 32 | |
| Idle: messages; bytes | 92; 2,892 | 86; 2,702 | 97; 3,049 | **1.13** |
| With moving hot spots: bytes | 3,013 | 3,126 | 3,478 | **1.11** |
| Of those: beats, reports, the atlas's news | 2,790, 89, 133 | 2,596, 85, 445 | 2,943, 74, 461 | |

The real figures are one minute of a loopback that nothing else used. The simulation is `go test ./internal/placement -run
xxx -bench ControlTraffic`: the real planner founds and grows the cluster, and the real trackers, atlas and encodings make
the messages. It leaves out frames, HTTP, latency histograms, and reports caused by noise in rates. None of those grows
with the cluster. The Aim, 1, is missed because the larger cluster has a peer more.

**The first measurement missed the Must, at 2.9.** Idle it was 1.04, but every node hears of every change of leader, and
the planner made 132 a second at 1,000 nodes to follow hot spots. Swaps for load are now rationed to 5 a second in the
whole cluster, busiest node first. Side by side, that took the ratio from 2.66 to 1.15, and the load of the node at the
90th percentile from 1.13 times the median to 1.16.

What still grows:
- The planner's own node answers a report from every node each second. At 1,000 nodes, searching the atlas for their news
  took 4.5% of a core, since it passes over every page. Every node also holds the whole atlas.
- Beats follow peers, and peers follow history. A first real run at 80 nodes had 31 peers and 11,538 bytes. It split after a
  fixed wait on a busy machine, probably before all nodes had joined, and took 2,713 moves where the second took 466.

**No timer walks all replicas on the loop.** `Store.each` runs when a peer's support lapses or returns, a link is remade,
a size setting changes, or the node is stopping. `Store.Ranges` runs at start, for a new planner, and when counts disagree,
with a wait that doubles from 3 s to a minute. This is from reading the callers.

## Not done
- History and the timeline are in the planner's memory. They are handed to its successor, but lost if it crashes.
- With no planner, `status` and `ranges` have no sizes or rates.
- A new planner sends the whole atlas to each node that reads from it, even if the node's copy is current. Since [relays](relays.md), those are a few dozen at most.
