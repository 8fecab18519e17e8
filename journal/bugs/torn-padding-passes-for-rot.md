# A power cut could leave padding that the scrub took for rot

**How it showed.** A tester of [the check of the padding](rot-between-frames-spoils-the-parity.md) found it by reading, and showed it in a unit test, not on real processes. The scrub counted a damaged file on a sound disk, and had the segment dropped. No write was lost, and no release had this bug.

**Cause.** A power cut can lose the last sector of a frame in a recycled file. If that sector already began with the frame's last few bytes, the frame is whole, and old bytes follow it. A start wrote that frame again, but not its padding.

**Fix.** It writes the padding too.

**Cost.** None. If 0.1.0 made that start, [a later one clears the old bytes](first-version-leaves-torn-padding.md).

**Test.** `TestATornFrameThatIsWholeLeavesNothingForTheScrub`.

**Independent test.** The test fails without the fix. No start of a real node reported damage on a sound disk in [hundreds of power cuts](torn-parity-mends-nothing.md), but those were not aimed at the padding, and few nodes ran long enough for a scrub.
