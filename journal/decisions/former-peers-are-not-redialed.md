# A former peer is dialed only when there is something to send

## The problem
The small form of `bench thousand`, 24 → 40 nodes, made 22 to 31 dials a second for each node in its worst 10 s. The limit is 20.

**The wrong guess** was [that the restart of all nodes made them](a-planner-that-is-short-of-cpu.md), since a start asks every node that it was ever linked with. A build that logged each dial with its reason showed about 8 a second then.
The worst 10 s were those in which a tenth of the nodes were dead, and 12,122 of their 12,560 dials were refused dials of links.
Moves had left each node linked with about four fifths of the others, though only a fifth were its peers. A link that broke was dialed 240 times, on two lanes, whether or not anything was to be sent.

## The design
A node is a former peer once this one has sent it no heartbeat for a second. A link to it lets its turns to dial pass, unless it has had something to send, or that node has dialed. Links to peers are as they were.

| One run each, on 6 cores | Before | After (`d3527ec6`) |
|---|---|---|
| A node's dials a second in the worst 10 s | 31.3 | **10.5,** at the join |
| All nodes' dials a second while a tenth are dead | 1,250 | 380 |
| Until a tenth are back; all, s | 3.7; 5.4 | 4.4; 4.8 |

| Option, not built | Why not |
|---|---|
| Longer pauses between dials | A healed network would go unnoticed for longer between real peers |
| A start asks fewer nodes | It was not the cause at this size, and an old disk would be found later |
| Closing idle links | Both ends must agree, or the other dials again |

## What it costs, and what is left
- A former peer does not call on a node that has restarted. So its evidence against an old disk counts only if the start asks it, or they have something to exchange. [Doubt](every-start-is-in-doubt.md) does not rest on it.
- At 240 nodes, a restart of all once took 40 dials a second and 100 s. That was not run again, and a start still asks every node that it was ever linked with.
- 36 → 60 nodes with 60,000 ranges on 6 cores had another planner about 6 s after the kill, and moves ran again within 21 s. That run was cut off before the restarts.
