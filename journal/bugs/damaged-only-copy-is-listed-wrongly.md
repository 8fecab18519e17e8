# A range whose only copy is damaged is not listed, or is blamed on a recovery

**Found by** an independent test of the operator's tools.

**How it showed.** `ranges --unavailable` listed nothing for a damaged only copy. After any earlier recovery it showed as "no range since a recovery".

**Cause.** `Coordinator.gaps` assumed that only a recovery leaves keys without a reported range. So did `noteSplit`, and the operator's node, which did not ask for the gaps before a recovery.

**Fix.** All three conditions are gone, and such keys are listed with "no usable copy". Dropping the first alone passes the test, but the command would still list nothing, and every split would show as a gap until its parts were reported.

**Test.** `TestKeysThatNobodyReportsAreListedWithoutARecovery` failed before.
