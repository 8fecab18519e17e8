# A range with one replica waits for the operator if it loses an unflushed entry

**How it showed.** In a script of the simulator, a cluster of one node crashes, and the payload of an entry that it had not flushed rots. That range then refused every call, and `drover recover` brought it back without that write.

**Cause.** The replica waits for a snapshot, and nobody has one. The entry may be a confirmed write, and later ones may depend on it.

**Fix.** A start rebuilds the payload from [the log's parity](bad-log-record-costs-the-store.md), and the entry's checksum vouches for it.

**Cost.** A start that meets a bad payload reads the log three more times. The parity mends one page. If more is damaged, the range waits as before, and `drover recover` ends the wait and lists the span
(`TestRecoverEndsTheWaitOfALoneReplicaThatHasLostAnEntry`).

**Test.** The script `lone_replica_loses_an_entry`, `TestNoSingleSectorCostsTheLog` and `TestTwoBadPayloadsCostNoMoreThanTheirEntries`.

A tester damaged pages at random after power cuts, and no entry was rebuilt wrongly. But a payload's sector that could not be written [cost the whole store](unwritable-payload-costs-the-store.md), which is mended.
