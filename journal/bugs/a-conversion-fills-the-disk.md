# `--convert` filled a nearly full disk

Status: fixed.

**How it showed.** An independent test of storage converted 1,420 MiB with 445 MiB free. That fell to between 145 and 191, under the reserve of 256, and writes were refused for 4 to 7 s.

**Cause.** Folds went on far into the reserve, and at 256 MB a second once the disk was nearly full. But Pebble frees a dropped span only later, by rewriting files of values.
And to free it, Pebble pushed upper tables down. With keys that had come in random order, one such compaction wrote 450 MiB of values again before it deleted any.

**Fix.** With under 1.5 times the reserve free, no fold that may grow begins until the last span has been released and 15 s have passed. That is the line below which Pebble frees all that it can, and the age at which it rewrites a file.
Shelves from which much has been deleted are still folded at once. And while any data is still to be converted, compactions copy no values, so only one file at a time is rewritten.

**A wrong guess.** The wait alone passed once, and then failed twice, and worse than before: 51 and 63 writes were refused, with 63 and 51 MiB left. A list of the files for each second showed the bases standing still while files of values grew.
With both changes the least that was free was 355 MiB, of 407 at the start, and a third was converted in 40 s on a crowded machine.

**Not chosen.** To stop below that line would keep trays from being cleared for good, on a disk where Pebble has nothing to free. To go by Pebble's count of dead bytes lags by its survey of 2 s, in which folds write 250 MB.

**Cost.** While it stays under that line, a conversion copies one span, of 16 MiB or more, each 15 s.

**Test.** `TestAConversionOnADiskThatIsCloseToFullWaitsForPebble`. `TestNoCompactionCopiesValuesThatAreAboutToBeConverted` checks only what Pebble is told.
