# A slow backup takes over a minute to give up on a range that is down

**Open.** It is the cost of [a fix](bug-slow-backup-gives-up.md), and less harmful than that bug: no backup is lost that could have been made.

**How it showed.** An independent tester lost two of five nodes during a backup at `move-rate 100KB`. After 230 s it was still reading the other ranges. docs/backup.md says that it gives up after a minute.

**Cause.** While other tasks advance, at most 5 s count between two failures of a task, and a slow job tries a task seldom. It gives up at the latest a minute after the rest is done.

**What is left to try.** The job could ask the cluster for how long the range has been without a leader.

**Test.** `TestASlowJobGivesUpOnARangeWithoutALeader`, which is expected to fail.
