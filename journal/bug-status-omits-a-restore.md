# Without the system range, `status` can omit an unfinished restore

**How it showed.** A tester of the operator's tools interrupted a restore, and killed two of the system range's three nodes. `status` no longer said that a restore was unfinished.

**Cause.** The record is in the system range, and only the planner read it.

**Fix.** Without a planner each node says what its own replica of that range has applied, and the newest counts. A planner whose read fails uses its own.
That left the loss of all three of those nodes. So the planner also copies the record to the member list when a restore begins or ends, and sends that to all nodes at once. Each answers with the newer of its two copies.
Nodes hear of a commit a moment late, so a restore waits half a second before it writes its first key.

**Cost.** That half second. The planner reads one key five times a second, and the member list has a new field, which 0.1.0 drops and a later planner puts back. Like all of a status without a planner, the answer is what the nodes had last heard, and says so.

**Test.** `TestStatusShowsAnUnfinishedRestoreWithoutAPlanner`, `TestStatusShowsAnUnfinishedRestoreWithoutTheSystemRangesNodes` and `TestStatusShowsNoFinishedRestoreWithoutTheSystemRangesNodes`.

A tester of the first fix saw the test fail without it, and that a finished restore does not show. Nothing was found.
