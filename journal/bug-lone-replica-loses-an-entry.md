# A range with one replica waits for the operator if it loses an unflushed entry

This bug is open.

**How it showed.** A cluster of one node crashes, and the payload of an entry that it had not flushed rots. That range then refuses every call. The others go on.

**Cause.** The replica waits for a snapshot, and nobody has one. The entry may be a confirmed write, and later ones may depend on it.

**What was tried.** No fix is possible without a second copy of each payload: to go on unaided would lose a confirmed write in silence. `drover recover` ends the wait, and lists the span
(`TestRecoverEndsTheWaitOfALoneReplicaThatHasLostAnEntry`). The range then lacks that entry, and the later ones.

**Test.** The script `lone_replica_loses_an_entry`, which is expected to fail.
