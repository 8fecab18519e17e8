# The check of a tray began again after each lost value

Status: fixed.

**How it showed.** It was read in the code, in the search for [the short tray](a-short-tray-is-salvaged-for-ever.md). With 2,000 of 4,000 values zeroed, the check read 625 MB of a file of 498 KB. A salvage makes that check while its node is down.

**Cause.** A scan ends at the first value that it cannot read. The check began another at the next key, which filled and read a whole window again.

**Fix.** The check's scan reports such a value, and goes on.

**Test.** `TestACheckTakesNoLongerForEachValueThatIsLost`.
