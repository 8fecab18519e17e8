# A split that 0.1.0 leads forgets what was written to an empty range

**Ended by [running beside one release only](../decisions/one-release-back.md).** While a cluster is upgraded to 0.3.0, each leader scans its range once if that has been taken to be empty since it was split. `TestAnUpgradeMeasuresARangeThatWasTakenToBeEmpty` fails without that. The rest is as it was written while the bug was open.

**How it showed.** An independent tester tried [the fix for such splits](split-forgets-size.md) beside 0.1.0, and a split that the old node led still forgot.
The parts show 0 B, and `DBSIZE` leaves their keys out, until further writes make a scan due. The keys themselves are all there.

**Cause.** The fix is an entry that the leader proposes before the split, and 0.1.0 proposes none.

**Fix.** None is possible in 0.1.0, which is released. Nor may newer replicas apply its split differently, since `verify` compares the estimate between replicas. Upgrade all nodes before a bulk load.

**Test.** `TestASplitByTheFirstVersionDoesNotForgetWrites` is expected to fail. It does not run 0.1.0, but applies a split with no guess before it, as that version proposes it.
