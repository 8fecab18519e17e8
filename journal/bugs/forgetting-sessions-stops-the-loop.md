# A range forgets all its old sessions in one step

**How it showed.** In a measurement. Forgetting 40,000 sessions held the node's loop for 25 ms, and a million would for a second. It takes a client that opens that many sessions with one range within a few seconds.

**Cause.** The entry that passes a quarter of the retention had every replica look at all sessions, sort the old ones, and delete each one's record in that batch.

**Fix.** That entry still forgets the same sessions, so replicas stay equal and the log is unchanged. But it deletes only 4,096 records. Each replica deletes the rest by itself, as many in each later round.
A record that is left is known by its time: every live session was used after the latest that the range has forgotten. So `Load` drops it, and snapshots and checksums never have it.

**Cost.** Version 0.1.0 would take such a record for a live session, so all are deleted at once until the upgrade is finished. The entry also still looks at every session in memory, and copies those that stay if many go.
Beside deleting all at once, and without the engine's share, forgetting a million took 26 to 45 ms in place of about 400, and 0.3 s in place of 1.1 s beside another million that stayed.

**Test.** `TestOneEntryForgetsABoundedNumberOfSessions`, `TestRecordsThatWaitToBeDeletedChangeNoState` and `TestAnIdleRangeDeletesTheRecordsOfAllItsForgottenSessions`.

A tester of the fix had three real nodes forget 200,000 sessions six times, stopped or killed them just then, split the range, and sent old writes again, also under IDs that had been forgotten. None applied twice, and `verify` agreed each time.
