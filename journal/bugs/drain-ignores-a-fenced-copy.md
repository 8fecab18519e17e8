# A drain called a node empty that kept the last copy from before a recovery

**How it showed.** An independent tester lost two voters during a move whose learner had got its data. `drover recover` rebuilt the range on the third, which was lost too before it had been copied.
`drover drain --wait` then said that the learner's node could be switched off, and without it a second recovery found no copy, twice of twice. With that node the keys came back.

**Cause.** A recovery sets the old replicas aside, and keeps them until the new ranges have three voters. No count in a node's report had them.

**Fix.** The report counts them with the removed replicas that are not yet deleted, for which a drain waits. The format is the same.

**Cost.** The drain of such a node does not end until all the keys that recoveries have fenced on it have three voters again. If some stayed unavailable, that takes another recovery. A node that runs 0.1.0 does not count them.

**Test.** `TestAReplicaThatIsSetAsideIsReported`. In the tester's script the drain now waits, the second recovery gives the keys back, and the drain then ends.

An independent tester drained survivors after a recovery: with all nodes restarted, after an interrupted run, in a cluster begun on 0.1.0, and with a sole survivor. Each drain ended. The test fails without the fix.
While another span had no copy, the drain waited, although the node's own range had three voters. It ended after `--allow-empty`, or a recovery from a disk that turned up. Neither `drain --wait` nor `status` says what it waits for.
