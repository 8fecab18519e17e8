# A slow backup took far over a minute to give up on a range that was down

**How it showed.** An independent tester lost two of five nodes during a backup at `move-rate 100KB`. After 230 s it was still reading the other ranges. docs/backup.md says that it gives up after a minute.

**Cause.** It was the cost of [a fix](slow-backup-gives-up.md). While other tasks advance, at most 5 s count between two failures of a task, and a slow job tries a task seldom.

**Fix.** A job already asks for the status every 2 s. If that counts unavailable ranges, it now lists them too. It gives up when a task fails whose keys are in a range that every list has had for a minute.
A range that the job no longer needs ends nothing, and nor does one that was served for a moment in between. A restore does the same while it loads, but only a backup was run.

In the tester's case, with 60 ranges, the backup gave up after 66 s. Without the fix it was still running after 130 s.

**Cost.** One more call every 2 s while a range is down. The job finds out when the task next has its turn. It watches at most 1,024 ranges, and for others has only the failures to go by, as before.

**Test.** `TestASlowJobGivesUpOnARangeWithoutALeader`.

**Independent test.** A slow backup gave up after 65 to 69 s when two of five nodes were killed or paused, and when three of seven were killed. A slow restore did after 65 s. The system range was down too in most of these runs.
A backup and a restore both outlasted two outages of 48 s that were 8 s apart. No fault was found. The test fails if the list is ignored, but the package's short tests all pass if the job never fetches it.
