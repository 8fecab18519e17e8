# The plan of `recover` did not warn of a replica that an earlier recovery had set aside

**How it showed.** An independent tester left a span unavailable in one recovery, so a survivor kept its old replica of another. That range was rebuilt, moved away, took writes, and later lost all three nodes.
The second recovery rebuilt it from the old replica, and said only that the latest writes might be lost. Every write since the first was undone, and a disk that turned up afterwards could change nothing.

**Cause.** The inventory lists such a replica like one that runs, without [the mark for a leftover](plan-hides-a-leftover.md).

**Fix.** A copy has the mark if the fence of an earlier run, on any survivor, covers it. So the plan says to look for the lost disks first.

**Cost.** The replicas that an interrupted run set aside a moment ago are marked too. Such a run may also have rebuilt their keys long ago, and nothing that survives need show that.

**Test.** `TestAReplicaThatAnEarlierRecoverySetAsideIsALeftover`. The tester's script now gets the mark.

An independent tester repeated the case, and got the mark. The test fails without the fix. After a run that is interrupted as it begins to rebuild, most spans have the mark, although their copies are seconds old.
