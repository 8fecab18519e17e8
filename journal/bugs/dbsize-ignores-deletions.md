# `DBSIZE` stays too high after deletions

**How it showed.** A tester of the clients deleted 24,000 of 100,000 keys, and wrote one value of 190 KB. `DBSIZE` went on saying 123,750 for 76,001, in one run of two.

**Cause.** A range is measured again once a quarter of its keys may have changed. Until then its estimate grew with the bytes written, although the changes may have been deletions.

**Fix.** Until then the estimate is kept within a quarter of both the fewest and the most keys that there can be.

**Cost.** A range that has only grown is estimated less exactly, though still within the quarter.

**Test.** `TestAnEstimateOfKeysIsWithinAQuarterUntilAScanIsDue`.

A tester of the fix checked its bounds by reading, and saw the test fail without it. That found nothing.
