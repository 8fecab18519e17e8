# The number of an interrupted recovery is used again, and its keys then stay unavailable

**How it showed.** A tester of [another fix](recover-empties-a-range-that-has-moved.md) interrupted `recover --yes` after it had rebuilt a range, while the system range worked. The cluster was healthy, and its survivors were then drained one by one.
After a second loss, `recover` exited with 0, but every read and write of those keys failed, and a further run found nothing to recover. The stores that the first run had given up could also come back under their old IDs.

**Cause.** Until a recovery's last step, only the survivors' own directories had its bar and its number. So the second took the same number, and its range began at a lower generation than the one that it was to replace.

**Fix.** The member list takes the bar before anything is rebuilt, as it already did when the system range was rebuilt too.

**Cost.** One more write to the system range. If that range stops working just then, the run fails before it has rebuilt anything, and the next one rebuilds that too.

**Test.** `TestTheNumberOfAnInterruptedRecoveryIsNotUsedAgain`.

A tester of the fix interrupted a run just after that write, and ran it again 25 s later: by ID, by address with new nodes there, and with the lost disks back. Each time all the data came back.
