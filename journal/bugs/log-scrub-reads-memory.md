# The scrub of the Raft log checks memory, and not the disk

**How it showed.** `tools/blockfault -for 35s log-rot` makes one sector of a segment unreadable on each of three disks. No scrub found it. After a power cut all three nodes met theirs at once, and no key was answered.

**Cause.** The scrub asked the kernel to forget the 256 KiB of each step. The kernel forgets only whole folios, which a step hardly ever covers.

**Fix.** It reads with `O_DIRECT`. That also leaves the cache's sound copy, from which the log then moves what it still needs.

**Cost.** The scrub now does read the disk, at the rate that it was always given.

**Test.** `TestTheScrubReadsTheDiskAndNotThePageCache`, and that scenario.
