# A recovery brought back a restore that had ended, which then overwrote clients' writes

**How it showed.** An independent tester stopped a voter of the system range during a restore, let the restore succeed, and had clients write every key. The other two voters were then lost, and `drover recover` ran.
`status` said to run the restore again. That exited with 0, and put the backup's values over all 2,200 confirmed writes in ranges that the recovery had left alone.

**Cause.** The system range was rebuilt from an old copy, and only its member list was brought up to date. The old record of the restore made the clients' keys count as the restore's.

**Fix.** The rebuild replaces that record too, by one that no command owns. It takes the backup from the member list's copy of the record, if that is newer than the replayed one. So a restore whose end any survivor has heard of stays ended.
One that still seems unfinished may have ended all the same, with only the lost nodes as witnesses. It is marked as in doubt: a command that still runs fails, a new one is refused unless the cluster is empty, and `status` says why.

Resuming with writes that only fill gaps would bring back keys that clients had deleted, so that is not done.

**Cost.** A restore that is unfinished when the system range is rebuilt must be repeated in a new cluster. It would have had to [load every part again](restore-trusts-lost-parts.md) anyway.
If one had succeeded, and no survivor had heard, `status` says that it may be unfinished until [the operator dismisses that](doubt-about-a-restore-never-ends.md). The record, the member list and the status each have a new field. 0.1.0 cannot run after a recovery.

**The range's other keys** were read for the same fault, and none needed a change. Settings, drains and the cluster's version are in the member list, of which the newest is taken. Node IDs jump, and range IDs come from each store's own counter.
An old count of moves catches up from the nodes' reports. Old countdowns or an old zone limit can only make the planner move replicas sooner or later, or forget an empty, dead node sooner.

**Test.** `TestARecoveryDoesNotReviveARestoreThatHasEnded`, `TestARestoreDoesNotGoOnOnceTheSystemRangeIsRebuilt` and `TestARebuiltSystemRangeHasTheNewestNewsOfARestore`.

**Independent test.** Both end-to-end tests fail with the fix undone. The first tester's case now keeps all 2,200 writes. A restore that ran on through four interrupted runs of `recover` failed, and was refused afterwards.
An emptied cluster took the restore again. A backup of a cluster in doubt restored whole, and without the doubt. After a spell on 0.1.0, a restore that had ended came back as in doubt, and was refused. [The doubt had no end](doubt-about-a-restore-never-ends.md).
