# `--convert` filled a nearly full disk

Status: fixed.

**How it showed.** An independent test of storage converted 1,420 MiB with 445 MiB free. That fell to between 145 and 191, under the reserve of 256, and writes were refused for 4 to 7 s.

**Cause.** Folds went on far into the reserve, and at 256 MB a second once the disk was nearly full. But Pebble frees a dropped span only later, by rewriting files of values.

**Fix.** With under 1.5 times the reserve free, no fold that may grow begins until the last span has been released and 15 s have passed. That is the line below which Pebble frees all that it can, and the age at which it rewrites a file.
Shelves from which much has been deleted are still folded at once.

**Not chosen.** To stop below that line would keep trays from being cleared for good, on a disk where Pebble has nothing to free. To go by Pebble's count of dead bytes lags by its survey of 2 s, in which folds write 250 MB.

**Cost.** On such a disk a conversion copies one span, of 16 MiB or more, each 15 s.

**Test.** `TestAConversionOnADiskThatIsCloseToFullWaitsForPebble`.
