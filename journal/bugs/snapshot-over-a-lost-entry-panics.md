# A snapshot that arrived just as a log entry was found damaged crashed the node

**How it showed.** By reading, and then in a unit test: `panic: r2 n1/1 at 2 opened over log`. It cost one crash, and no data.

**Cause.** `Store.Install` asked whether the log could go on from the snapshot only if the replica was waiting. A running replica's log cannot either, if it has lost an entry beyond the snapshot.

**Fix.** Such a snapshot is discarded. The replica deals with the lost entry as it would have without it.

**Test.** `TestASnapshotThatTheLogCannotFollowIsNotInstalled`.
