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
Ranges never merge, so a range's first key names it as well as its ID does, and one sorted index is enough. Routes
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

70,000 ranges on 48 nodes now take 23 s and 377 moves.

## Who is dead
A store that answers at a listed address with a new token replaces the old one at once. The planner calls the address
first, so a mistyped `--advertise` evicts no one. The old store may still come back, since its disk is intact and may
be some range's only way to a majority. A retired one may not. Dead is in the roster, so a new planner does not start
the wait again, and a planner that was itself paused does not count that time against anyone.

## Not done
- History and the timeline are in the planner's memory. They are handed to its successor, but lost if it crashes.
- With no planner, `status` and `ranges` have no sizes or rates.
- A new planner sends every node the whole atlas, even if the node's copy is current.
