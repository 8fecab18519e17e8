# A limited and a read-only password together could write any key

**How it showed.** An independent test of access rules opened a `MULTI` with a limited password, and emptied the file of passwords for 2.5 s. An `AUTH` with a read-only password was then queued.
Once the file was back, a `SET` of another team's key and `EXEC` succeeded (3 of 3).

**Cause.** Only a limited connection was refused a login within `MULTI`, and one whose password has lapsed is not limited. The `SET` was checked for its role when it was queued,
and for its key at `EXEC`, by when the queued `AUTH` had made the connection another's.

**Fix.** No login is queued, for anybody, so all of a transaction is one credential's. `EXEC` also checks each member's role again, since a password's can be lowered meanwhile.

**Cost.** Redis takes `AUTH` within `MULTI`, and now no role may send it there. A limited one may now send a plain `HELLO` there.

**Test.** `TestNoLoginWidensATransaction`.
