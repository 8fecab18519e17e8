# A restore succeeded without keys that a recovery had lost

**How it showed.** An independent tester stopped one node during a restore, lost the two others of some of its ranges, and ran `drover recover`. The restore, run again, resumed after 3 of 8 parts and exited with 0. 100 of 3,000 keys were missing.
A restore that ran on through the recovery did the same.

**Cause.** The record of the restore still vouched for parts whose keys the recovery had rolled back.

**Fix.** The record has the number of the cluster's latest recovery as its run began. The member list has a recovery's number before any range that it rebuilds can serve, and a node reads it there before each change of the record, including the last.
If it has risen, the run fails. The next run trusts no part that was loaded under another number.

**Cost.** After any recovery, a restore must be run again, and loads all its parts. Each change of the record reads the member list, at most twice a second.

**Test.** `TestARestoreLoadsAgainWhatARecoveryHasLost`.

**Independent test.** The test fails with the fix undone. No key was missing in the first tester's case, nor after `--allow-empty` under a running restore, nor after four interrupted runs of `recover`. In the last two, the running restore failed, and the next loaded all parts.
