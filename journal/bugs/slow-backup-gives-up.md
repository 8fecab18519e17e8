# A slow backup gave up although no range was down

**How it showed.** An independent tester of the operator's tools slowed a backup with `move-rate 1MB`, and killed a node, or restarted each in turn. In 5 runs of 5 it "gave up after a minute", although no range was silent for over 1.7 s.

**Cause.** A job gave up when one task had failed four times, and the first of those was over a minute ago. A redirect to the leader is such a failure, and a task of a slow job spends most of that minute waiting for its turn.

**Fix.** While other tasks advance, at most 5 s count between two failures of a task. Storage that hangs counts in full, as before. A restore has the same dispatcher.

**Cost.** A job that is so slow that a task is tried less than every 5 s took longer than a minute to give up on a range that is really down. [That is mended](slow-backup-is-slow-to-give-up.md).

**Test.** `TestATaskThatWaitsForItsTurnIsNotFailingMeanwhile`. The tester's rolling restart now ends with a whole backup, after 175 s.

**Independent test.** The test fails with the fix undone. A backup with one node of three killed ended whole after 209 s. But a slow `restore --check` with a node down [still gave up](dead-node-ends-a-slow-restore.md).
