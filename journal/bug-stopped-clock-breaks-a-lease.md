# A leader whose clock stands still gives stale reads

**Open.**

**How it shows.** A leader is cut off, and its clock stops or runs far too slowly, as when a hypervisor freezes a guest with its clock. Another is elected, and the first still serves reads.

**Cause.** A lease is measured on the leader's own clock, which is [assumed](../docs/guarantees.md#what-this-assumes) to drift by at most 1%.

**What was tried.** `--reads quorum` needs no clock, and costs a round trip. No lease can do without one.

Writes are mended for a frozen [client](bug-stopped-clock-repeats-a-write.md), [Redis port](bug-stopped-clock-without-witness.md) and [node](bug-frozen-node-repeats-a-write.md), which each notice the stop from other machines' clocks. A write can still apply twice if no such clock shows it:
- A client is frozen together with a node, and then retries at a node that it had not heard before. The frozen one vouches for it.
- A frozen node wakes with an attempt, and acts on it before it gets a heartbeat from any node that it knew before and that has not restarted.

No comparison of clocks can close those. A write would have to carry a reading of its range's own clock from before its first attempt, in place of an age. That needs new formats for requests, answers and entries,
a round trip before a client's first write to each range, and rebuilt clients. It has not been tried.

**Test.** The scripts `stopped_clock_gives_no_stale_read` and, for a write whose witnesses have restarted, `frozen_node_outlives_its_witnesses`. Both are expected to fail.
