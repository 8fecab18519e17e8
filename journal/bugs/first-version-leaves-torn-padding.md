# The scrub took padding for rot that 0.1.0 had left torn

**How it showed.** It is what [an earlier fix](torn-padding-passes-for-rot.md) left, and an independent tester suspected it. A unit test showed it, also with the log's code of 0.1.0 in between. The scrub counted a damaged file on a sound disk,
and had the segment dropped. No write was lost. It is rare: 8,884 starts after random power cuts under both versions never met it.

**Cause.** A power cut can leave a frame whole, with old bytes in its padding. A start cleared those only after the last frame, and only if no mark confirmed it. If 0.1.0 made that start, it confirmed the frame and left the bytes. The parity was not stale, since each start computes it anew.

**Fix.** A start clears the padding of every frame that lies beyond the parity on the disk (`clearPadding`). Before that point this version has written or cleared it, so other bytes there are still rot.

**Cost.** One sync for each such padding. Rot in the padding of what 0.1.0 wrote is mended without being counted.

**Test.** `TestPaddingThatTheFirstVersionHasLeftTornIsNoDamage`.

**Independent test.** A byte was set in the padding of a frame that a real node of 0.1.0 had written. The scrub counted damage before the fix, and none after it. The same byte beside a frame of this version is still counted. The test fails without the fix.
