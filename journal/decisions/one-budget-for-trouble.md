# A node has one budget for trouble, and its calls share lasting connections

## The problem
A calm cluster scaled, and a troubled one never recovered. 336 nodes on 14 machines lost their planner with no client load, and two minutes later each machine still made 7,000 to 26,000 dials a second.
110 nodes on 4 cores did the same: after 16 s of reads through all Redis ports they made 23,000 to 28,000 dials a second, with 340,000 sockets, and that did not fall once the load had stopped.

Seven mechanisms each answered a late call with more calls, and none shared a limit with another.

| Mechanism | When answers were late |
|---|---|
| Calls over HTTP/1 | A call that timed out closed its connection, and the next one dialed |
| The search for a detour | Up to nine probes a second for each address, also for calls that were themselves guesses |
| The check for being cut off | A hello to every member, up to four times a second |
| Finding the planner, gossip and reminders | Each called 16 members at random, again and again. Each new partner in gossip sent its whole map |
| Links | Each dialed every 250 ms, and each dial started another every 250 ms |
| A start | Asked every member, on a new connection every 50 ms |
| The planner | Went through all outages for each report, under its lock |

## The design
- **Calls are streams of HTTP/2** on one connection for each address. Both ends know from the handshake whether the other speaks it, so it needs no cluster version. A dial outlasts the call that began it.
- **TCP tells a broken network from a slow node.** Both ends of such a connection always read, so it is closed when bytes go unacknowledged for 2 s. An overloaded node's kernel still acknowledges, and is not dialed again.
- **One budget** (`net/effort`) pays for each repeated dial and each guess: 200 units a second, and 800 saved. A repeated dial costs 5, or 1 if the last was refused at once. Links take 12 of each 15 turns when it is spent.
- **A first dial is free,** if the call is needed. It is bounded by the members, and `recover` and `verify` would take a call that was never made for a node that is down.
- **A guess costs 2 at a node that has been prompt, and 40 at any other.** Dear guesses and clients' lookups only use the upper half of the savings, so they never make a link wait. This is the negative feedback: when answers slow down, guesses fall to five a second.
- **What all nodes do at once is narrow.** Gossip keeps three partners. Reminders go to three members while most of those have the list already, and otherwise to 16. About 16 nodes at a time ask the system range's voters who leads.
- **A link starts no dial while its last handshake is open,** and its pause grows across connections that die young. Behind a proxy that passed a reset on sooner than data, two nodes had redialed each other for good.
- **A start asks its peers,** its join list, its old address and 16 other members. Up to 17 nodes that is everyone. Whatever an original did after it was copied began with peers that the copy knows. Any other node checks it at the door, and [its doubt](every-start-is-in-doubt.md) waits for all voters.
- **Outages are indexed by leader,** so a report looks only at its own node's. That was not timed.

## Measurements
All nodes were processes on 4 cores, with their data in memory. Other work shared the machine, and at times those cores. Each figure is one run, so CPU figures within a third of each other are equal.

### An overload
100 nodes with 300 ranges were offered 3,000 reads a second through all their Redis ports for 12 s, which is far more than they can serve.

| | Before | After |
|---|---|---|
| Dials a second, at the peak | 41,000 | 3,200, while each Redis port makes its links |
| From 1 to 11 s after the load | 26,000, falling to 19,000 | 51 to 61, as before the load |
| `status` then | No node answered in 5 s | Healthy |
| Reads that failed | 85% | 49% |

### Each change by itself
60 nodes, with the system range's three paused for 10 s. Figures are the mean of the last 8 s, for all nodes. Calm, they make 30 dials a second and use about one core.

| Build | Dials a second | Cores | Sockets |
|---|---|---|---|
| Before | 1,325 | 3.4 | 6,240 |
| Base: one dial at a time for each address, no searches for guesses, and no hello to every member | 483 | 2.8 | 4,861 |
| Base and streams | 213 | 2.7 | 4,695 |
| Base and the budget | 337 | 2.6 | 3,992 |
| Base and narrow gossip, reminders and lookups | 326 | 1.5 | 3,043 |
| All | 178 | 1.7 | 3,619 |

Restarting all 60 took 8,831 dials before and 3,473 after, and every range answered after 5.4 and 5.0 s.

## Wrong guesses
- **That dials were the whole storm.** The first form had streams, and a budget that priced only dials and strangers. With 110 nodes it cut the dials from 7,000 to 100 a second, and the cores stayed full and no planner came back. Calls on open connections had taken their place.
- **That a price on late answers would end that.** It did not by itself. The nodes that were guessed at had little to do, and answered promptly. Only the three founders were late, and the others' calls took the CPU that those needed. Hence the narrow fan-outs.
- **Strict priority for links,** and **a price on every dial,** were dropped unbuilt. With the first, a node with many dead peers could not reach the planner. With the second, a census of a large cluster would show sound nodes as down.

## Costs, and what is left
- **Founding on starved cores is slower.** Spreading 300 ranges over 100 nodes took 29 s once, and over 30 s twice, and the planner changed each time. Before, it took 11 s and 15 s, and ended in a storm the third time. With 60 nodes both take 7 s.
  The likely cause is that a stream costs the planner's node more CPU than a call over HTTP/1. That was not measured by itself.
- **An overload of moves still feeds itself.** 110 nodes with 1,100 ranges did not settle in 30 s, and after a further overload had no `status` 15 s later, with few dials. In an earlier such run a founder had 96 peers and 7% of a core. Nothing paces moves by CPU yet.
- Clients can cause 100 calls a second about routes, where it was 400, and five to nodes that are late or new.
- Without a planner, news takes more hops. A round of gossip slows from 0.25 s to 1 s as the outage lasts.
- The first dial of each link, snapshots' dials and a Redis port's connections for large values are counted, but not paid for.
- The two nodes that redialed each other were not run again behind that proxy. A test holds a handshake open instead.
