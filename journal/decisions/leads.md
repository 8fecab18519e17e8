# A node tells a client all that it leads

## The problem
A write needs a [stamp](stamps.md) from its range's clock. A client that had not written to the range for a minute asked for that first, which was 92% of the writes of `bench crowd`, with 1,000 clients.
Each of those clients also found each moved leader by a refusal of its own.

## The design
When a client lacks a range's clock, or is redirected, it also asks the node for the term and the clock of every range that it leads. That takes about four bytes for each, and no call waits for it.
The client asks again after 15 s if its writes rely on the list, and every second while the lists bring newer terms. The node reads its leases off the loop, at most ten times a second.

No write applies twice whatever its stamp, so only availability is at stake. No stored format changes, and no wall clock is read.
A listed clock is the leader's estimate, but at most 30 s beyond the range's last entry, and lasts for 30 s. So it is never further ahead of a restarted range than other stamps.

| Option | Why not |
|---|---|
| The leader stamps a first attempt | A retry has no stamp then. It must either trust its client's clock, or end as unknown after each failover |
| A stamp on the leader's own clock | Each range would have to store the origins of its recent terms |
| A guess from other ranges' clocks | It works in a benchmark, whose ranges were just split from one. Real ranges drift apart by seconds a day, and by hours in a restart |
| Readings that last for longer | They do nothing for a client that has just started |

## Measured
`bench crowd` with 20 clients in the first row and 10 in the others, each as busy as one of 1,000, on four cores: 3 → 5 nodes, 4,400 ranges, counted during the moves, in which all clients restart. One run each, unless it says otherwise. No request failed.

| % of writes | Asked first | Repeated | In all |
|---|---|---|---|
| A list after each redirection (`8d723cc1`) | 0.99 | 1.74 | 2.73 |
| And every 1.5 s until one has no news (`8ed89ae5`; two runs) | 1.10; 0.79 | 1.24; 1.24 | 2.34; 2.02 |
| Every second until four have none, and one from each node that a writer reads from | 0.56 | 0.85 | **1.40** |

A run with 100 clients and ten nodes was more than four cores could carry, and says nothing. [Nor could a busy machine carry 1,000](ledger-second-pass.md#a-thousand-clients).

## What it costs
- A range that had been quiet for over 30 s is listed with a clock that is too low. If another client then writes to it, and that session is forgotten, the stamp is refused. That takes 38 s or more, or a few when memory is short.
  It costs a round trip, or ends as unknown a write whose earlier attempt was lost and had not applied. A write that has applied is remembered for as long as ever.
- A client that sends a node no write for 30 s asks as before. One that has heard nothing from it for a second pings first, as before.

## A client of many nodes
A busy client made 20,000 sends a second in all, so with 1,000 nodes a request waited up to 52 ms. A turn now takes at most eight steps, which is 2 ms, and the rate of sends follows. Up to 40 nodes nothing changes.
That was checked with sends that cost nothing. At 1,000 nodes nearly each request takes a send of its own. Sending through a few nodes would batch them, at the cost of a hop, and was not built.

## A node's own routers
They take a missing route from the node's map, and keep a 64th of `--memory` in routes. A node that is no peer is dialed as a client would dial it, and that connection closes after one to two idle minutes.
To carry such calls in a Raft link joined all nodes to all, and each link added to the sightings. Closing idle Raft links instead would need both ends to agree, or the other would dial again.
