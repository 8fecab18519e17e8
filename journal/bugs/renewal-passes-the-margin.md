# The scrub's renewal of old tables went past the disk's margin

**How it showed.** An independent tester of [that fix](bad-block-without-bounds.md) started a store of 0.1.0 with 563 MiB free and a margin of 512. Free space fell to about 375 MiB for some seconds, three times of three. No write was refused, but a larger store could have reached the reserve.

**Cause.** The check for room counted one table. To rewrite it, Pebble also merges the tables above it, and all that those overlap.

**Fix.** The check counts those too. Pebble may still add a few neighbours.

**Cost.** On a nearly full disk, old tables stay old for longer, until there is room or a compaction has taken what lies above them.

**Test.** `TestTheScrubRenewsNoTableWithoutRoomForThoseThatGoWithIt`. In the tester's case free space now stays at 564 MiB.

**Independent test.** The test fails with the fix undone. An independent tester saw that case stay at 564 MiB, and with 972 MiB free saw tables renewed and at least 746 left.
A store written in scattered order with less memory went from 560 MiB to 456 and refused no write, but it also went to 464 with a build that renews nothing.
