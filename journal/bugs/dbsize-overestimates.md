# `DBSIZE` said 25,180 for 180 keys

**How it showed.** Ten ranges each had 17 counters, and then one value of 15 KB. `DBSIZE` may be off by a quarter, plus 16 keys for each range.

**Cause.** The estimate multiplied a range's last count by its growth in bytes. Up to 16 KiB of growth does not make a range due for a scan, so one long value counted as thousands of keys for good.

**Fix.** A write adds one key at most, so the estimate is at most the last count plus the writes since.

**Test.** `TestOneLongValueIsOneKeyInTheEstimate`, and on real processes `TestDBSizeKeepsItsBoundWhenALongValueFollowsShortOnes`.
