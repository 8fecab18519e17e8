# A sound cluster warned of an unfinished restore for ever

**How it showed.** An independent tester of [the fix for revived restores](recovery-revives-a-restore.md) killed one of three nodes while a restore was finishing. The restore exited with 0. The other two were then lost, and `drover recover` ran.
The cluster had every key, and `verify` passed. Yet `status` and the dashboard said "perhaps unfinished", and `restoring` stayed set in the JSON. Only deleting every key, and restoring again, could end that.
The same happened with five nodes that had gone back to 0.1.0 for a while, since that drops the member list's copy of the record.

**Cause.** Only a restore could change the record, and one in doubt is refused unless the cluster is empty.

**Fix.** Only the operator knows how the command ended, so `drover restore --dismiss` ends a record that is in doubt. It needs no backup, and writes no key. It refuses a restore that is unfinished beyond doubt. `status` and the dashboard name it.

**Cost.** A new flag.

**Test.** `TestADoubtAboutARestoreCanBeDismissed`. In the tester's cluster the warning ended, a restore was then refused as not empty, and a second recovery did not bring the warning back.

**Independent test.** The test fails with the fix undone. On real processes, 192 dismissals beside a running restore did not disturb it. A restore that was paused across the recovery and the dismissal failed, and overwrote no key of a client's.
One that was checking its backup in an emptied cluster failed as taken over, and worked when run again. The lesser roles were refused, and so was a cluster with a node of 0.1.0. Of six dismissals at once, two failed as taken over.
