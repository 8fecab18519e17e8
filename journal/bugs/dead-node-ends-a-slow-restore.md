# One dead node ended a slow restore

**How it showed.** An independent tester ran `restore --check` at `move-rate 400KB` with one node of three down. It "gave up after a minute", since that node did not answer, while the other two were at work. It did so again after [the fix for slow backups](slow-backup-gives-up.md).

**Cause.** The sound nodes' calls took over a minute each, so only the dead node had a free slot. It was given the same task every second, and each failure counted against that task.

**Fix.** A node's repeated failure does not count against its tasks while a node whose latest call did not fail is at work. A backup has the same dispatcher.

**Cost.** A job may take longer than a minute to give up on a part that no node can read, since the minute counts in full only once the other nodes have failed too, or are idle.

**Test.** `TestATaskOutlastsADeadNodeWhileTheOthersAreAtWork`. The tester's check now goes on; it was given a higher rate after 130 s, and ended well. With all nodes killed, it gave up 60 s later.

**Independent test.** The test fails with the fix undone. On real nodes a check with one node dead went on, at 400 and at 200 KB a second. A backup that lost two nodes of five, killed or paused, still gave up, after 69 and 70 s.
The fix [did not hold once the other nodes had restarted](dead-node-ends-a-restore-after-restarts.md).
