# A write applies exactly once

**The problem.** Every leader change leaves some writes with an unknown outcome, and a growth changes thousands of
leaders. If clients cannot retry those, moves cause failed requests. If they retry blindly, even a plain put breaks
linearizability. So ranges must remember outcomes, and that memory must follow splits and snapshots, and stay small.

| Option | Why not (worked out, not built) |
|---|---|
| A record per write, kept two minutes | 25,000 a second on a node is 3 million records, each written and later deleted |
| Per client, a floor and the outcomes above it | One write stuck on a range that is down pins the floor everywhere; the hot range's record then grows by 20,000 a second and is rewritten with each batch |
| Sessions of one outstanding write, pooled per client | A client has hundreds in flight, so each range meets a new session on nearly every write: the first option again |
| **The same, pooled per range** | Chosen |

The last needs nothing of the server: any free session is correct, and taking one that the range has seen before is
only the client's thrift. An ordinary range knows one or two sessions per client, and a write costs one record of about
20 bytes, overwritten in place.

**Forgetting safely.** A range's clock is the sum of the intervals that its leaders measured between their own entries,
so it can lag real time but not gain on it. A session is dropped after two minutes of that clock. What remains is an
attempt that was delayed for longer, in a socket buffer or a paused process. It must be refused without comparing two
machines' clocks.

We first meant the client to quote the range's clock, but that costs a round trip on its first write to each of 70,000
ranges. Instead every response carries the *node's* clock, and every write carries a deadline on that same clock, which
the client works out conservatively. The leader proposes nothing past its deadline. A node only ever compares its clock
with its own earlier readings.
