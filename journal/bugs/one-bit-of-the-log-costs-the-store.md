# One bit in a record of the Raft log costs the store at a restart

**How it showed.** A bit flipped in a frame's header or records, and not in a payload. The next start retired the store, which ends a cluster of one node until `drover recover`. That happened
even if the scrub had found the bit, when the node was stopped before the log had healed.

**Cause.** A record may hold a vote, and the log has one copy of it. A node that stopped did not look at whether its log was healing.

**Fix.** If the mark says that a bad frame was synced, `Open` looks for one flipped bit outside the payloads. It accepts the one with which the frame and all its entries pass their checksums, writes
that byte back, and has the segment dropped as after any finding. It does so for one frame at each start. A node that is told to stop first waits, for up to 10 s, until its log has healed.

**Cost.** [A second checksum](three-bits-pass-for-one.md) keeps more bits from passing for one. Wider damage is for [the parity](bad-log-record-costs-the-store.md).

**Test.** `TestNoSingleBitOfASegmentCostsTheLog`, `TestTwoBitsOfARecordAreNeverMendedWrongly`, `TestALogOpensOnceNoDamageIsOnDisk`. No test stops a real node while its log heals.
