# `drover recover` is slow after repeated damage

Status: open.

**Found by** an independent test of the operator's tools.

**How it shows.** A recovery of a few MiB took 47 to over 90 s after repeated damage. 0.3.0 does so too. There was no control, and a shorter script did not show it.

**Likely cause.** Stacks show `Archive.firstBadValue` in Pebble's `CheckSliceForBitFlip`. `appendUnreadable` reads each value of a bad blob block by itself, so Pebble would search that block for a flipped bit once for each key.

No fix was tried, and it has no test yet.
