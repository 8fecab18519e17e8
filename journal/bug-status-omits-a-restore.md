# Without the system range, `status` can omit an unfinished restore

**How it showed.** A tester of the operator's tools interrupted a restore, and killed two of the system range's three nodes. `status` no longer said that a restore was unfinished.

**Cause.** The record is in the system range, and only the planner read it.

**Fix.** Without a planner each node says what its own replica of that range has applied, and the newest counts. A planner whose read fails uses its own.
Followers hear of a commit a moment late, so a restore waits half a second before it writes its first key.

**Cost.** That half second.

**What is left.** If all three of those nodes are down, or the one that is up had fallen behind, no node that answers has the record. The status then says only that there is no planner.
Keeping the record in the member list too would mend that, and has not been tried.

**Test.** `TestStatusShowsAnUnfinishedRestoreWithoutAPlanner`. `TestStatusShowsAnUnfinishedRestoreWithoutTheSystemRangesNodes` shows what is left, and is expected to fail.

A tester of the fix saw the test fail without it, and that a finished restore does not show. Nothing was found.
