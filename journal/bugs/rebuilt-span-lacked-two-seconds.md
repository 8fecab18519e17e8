# Once, a rebuilt span lacked more writes than the check allows

It was a fault of the check. The system has not changed.

**How it showed.** An independent tester ran the scenario `recover` of `tools/check`, with seed 60931, at `f5fdbdd` on a very busy machine. Three of six nodes were lost. One span, which `recover` listed as one that may lack writes,
lacked those of the last 2.0 s. Its copy was on a node that had just joined, and had no entries.

**Cause.** The check took a survivor that was running to have all but the last second. The target of a move has the range as it was when its snapshot began, until entries follow, and the scenario slows snapshots.
The new scenario `recover-learner` loses the voters at that moment. It gave the same signs: the old rule failed, the copy had no entries, and it lacked the last 3.1 s. None of those writes was in any file of that node.
That first run's disks are gone, so that it was in this state is inferred from those signs.

The choice of copy was read for a way to drop newer writes, and none was found. It weighs every replica, whatever its role, and every leftover, and replays all logs and tails over the best. A recovery waits for a snapshot that is still arriving.
A snapshot whose sender is lost halfway is no copy, and its keys are dropped.

**Fix.** Where the copy is from the target of a move, and no running survivor had another replica, the check looks at that node's disk (`learners.go`). The span must have every write that was confirmed before the last probe which is found there.
That is stricter than a second if the target had caught up. All else is judged as before. [The change](../measurements/test-changes.md#what-a-learner-had).

**Cost.** In three scenarios a probe's value names its key.

**Test.** `recover-learner`, `TestALearnerIsExcusedOnlyWhatItsDiskLacks` and `TestRecoverKeepsAllThatTheTargetOfAMoveHad`.
