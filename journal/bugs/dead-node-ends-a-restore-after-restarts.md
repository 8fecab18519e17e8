# One dead node still ended a slow restore, once the others had restarted

**How it showed.** An independent tester of [the fix for a dead node](dead-node-ends-a-slow-restore.md) ran `restore --check` at `move-rate 200KB` with one node of three down, and restarted the other two in turn, or paused each for 8 s.
Both times it gave up after 70 s, since the dead node did not answer, while the other two were at work. Without the restarts it went on.

**Cause.** A node counted as failing until one of its calls had ended well, and that took over a minute. So no node counted as at work.

**Fix.** A node that has failed also counts as at work if it had been working again for longer than a ping may take when the failed call began. Nodes whose storage hangs cannot excuse each other for ever, since the longest of their calls always counts.

**Cost.** As for the first fix. The time for which no node counted as at work stays counted against a task, so a job may give up sooner than a minute after a later failure of all nodes: 35 s, in a run after two restarts.

**Test.** `TestATaskOutlastsADeadNodeAfterTheOthersHaveRestarted`. Both of the tester's cases now go on; they were given a higher rate after 110 s, and ended well.

**Independent test.** The test fails with the fix undone. On real nodes, with one of three down and the others restarted in turn, a restore still gave up: 62 s after its storage hung, and 44 s after a second node, or all, had failed.
A backup at `move-rate 100KB` that lost two nodes of five had not given up after 230 s, although some ranges had no leader; it was still reading others. That was not compared with the build before.
