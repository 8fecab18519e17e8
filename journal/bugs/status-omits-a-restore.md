# Without the system range, `status` can omit an unfinished restore

**How it showed.** A tester of the operator's tools interrupted a restore, and killed two of the system range's three nodes. `status` no longer said that a restore was unfinished.

**Cause.** The record is in the system range, and only the planner read it.

**Fix.** Without a planner each node says what its own replica of that range has applied, and the newest counts. A planner whose read fails uses its own.
That left the loss of all three of those nodes. So the planner also copies the record to the member list when a restore begins or ends, and sends that to all nodes at once. Each answers with the newer of its two copies.
Nodes hear of a commit a moment late, so a restore waits half a second before it writes its first key.

**Cost.** That half second. The planner reads one key five times a second, and the member list has a new field, which 0.1.0 drops and a later planner puts back. Like all of a status without a planner, the answer is what the nodes had last heard, and says so.

**Test.** `TestStatusShowsAnUnfinishedRestoreWithoutAPlanner`, `TestStatusShowsAnUnfinishedRestoreWithoutTheSystemRangesNodes` and `TestStatusShowsNoFinishedRestoreWithoutTheSystemRangesNodes`.

A tester of the first fix saw the test fail without it, and that a finished restore does not show. Nothing was found.

**Independent test.** A tester of the second fix saw both its tests fail without it. Three nodes of five, and `restore`, were killed as soon as the first key could be read. The others showed the restore, also after a restart, and no longer a second after it had been resumed to its end.
If the three are killed in the moment after `restore` returns, the others have not heard of its end, and show it as unfinished until there is a planner again (two runs of two). That is the cost above.
A wait before it returns would shorten that moment, but a command that is killed during the wait could not be run again, so none was added.
