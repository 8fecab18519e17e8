# A leader whose clock stands still gives stale reads

**Open.**

**How it shows.** A leader is cut off, and its clock stops or runs far too slowly, as when a hypervisor freezes a guest with its clock. Another is elected, and the first still serves reads.

**Cause.** A lease is measured on the leader's own clock, which is [assumed](../docs/guarantees.md#what-this-assumes) to drift by at most 1%.

**What was tried.** `--reads quorum` needs no clock, and costs a round trip. No lease can do without one. Writes [have a witness](bug-stopped-clock-without-witness.md), but can still apply twice if its clock stops too, or if a node's stops while it holds a write that it has yet to propose or forward. A fix for those was not yet tried.

**Test.** The script `stopped_clock_gives_no_stale_read`, which is expected to fail. No test shows the writes.
