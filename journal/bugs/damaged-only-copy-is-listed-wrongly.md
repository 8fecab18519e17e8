# A range whose only copy is damaged is not listed, or is blamed on a recovery

Status: open.

**Found by** an independent test of the operator's tools.

**How it shows.** `ranges --unavailable` lists nothing for a damaged only copy. After any earlier recovery it shows as "no range since a recovery", as in 0.3.0.

**Cause.** `Coordinator.gaps` assumes that only a recovery leaves keys without a reported range, and tests just `Bar.Recovery != 0`. No fix was tried.

**Test.** `TestKeysThatNobodyReportsAreListedWithoutARecovery` is expected to fail. It shows the missing line, not the wrong words.
