# `drover recover` cannot read a replica whose records are damaged

**How it showed.** A bad block holds the records of a replica that has a space to itself, as after a snapshot or a recovery. The replica was given up, and a larger cluster copied it again. If it was
the last copy, `drover recover` did not see it, although most of its keys could be read. It was found as what [an earlier fix](bad-block-of-records.md) had left.

**Cause.** Only the records say which keys are the replica's, and how new they are. There was one copy of them.

**Fix.** The engine keeps a *mirror* of all records in the journal's tables (`engine/mirror.go`). A salvage or a recovery reads it if a replica's own are damaged, so only the keys of the bad block are lost.
Version 0.1.0 does not keep the mirror up, and old records beside new keys would have a replay apply writes twice. So the mirror has a stamp that any change by that version makes wrong. It is then not used until the next start has renewed it.

**Cost.** A fold writes each record twice, a batch has one more key, and a start reads the records three times. A node that takes a snapshot flushes within 10 s, and until then that replica's records have no copy on disk.
The new keys need no gate, since 0.1.0 passes over them. Speed was not measured.

**Test.** `TestAnArchiveHasAReplicaWhoseRecordsAreDamaged` spoils each table with the record in turn. Others are `TestTheMirrorHasTheRecordsOfASnapshot`,
`TestTheMirrorFollowsChangesOfRecords` and `TestAMirrorThatAnOlderVersionHasLeftBehindIsNotUsedUntilItIsRenewed`.

A tester read the fix for ways to a stale mirror, and found none. The first of those tests had come to pass without the fix, and [is strict again](../measurements/test-changes.md#an-independent-check-of-the-parity-and-the-mirror).

Another tester counted keys up on three nodes, took one between 0.1.0 and this version, spoiled the block of a replica's records, and recovered from that node alone. Where this version had run last, after a stop or a kill, only the
keys of the bad block were lost (four runs). Where 0.1.0 had, the stale mirror was not used, and the replica was lost as before (three runs). No count was wrong.
