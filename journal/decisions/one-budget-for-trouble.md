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
