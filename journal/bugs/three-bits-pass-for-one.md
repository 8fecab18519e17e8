# Three flipped bits of the Raft log pass for one, and are served

**How it showed.** An independent check flipped three chosen bits among the votes of one frame. `Open` "mended" a fourth, and the log opened with four wrong votes. It also found that a bit beyond the first 16 KiB of a frame's
records was not mended, after a search of over 10 s, and that `drover recover` was promised a mended entry which it then could not read.

**Cause.** [Mending a bit](one-bit-of-the-log-costs-the-store.md) tried up to 131,072 candidates against the one checksum, which then vouched for little. A retired store's log is not written, so it never got the mended byte.

**Fix.** Four bytes of each frame's header were unused. They now hold a second checksum, with another polynomial, which must agree with a mend. The bit is looked for only where the frame stops parsing, or where the first checksum
says that it is. That is about 2,000 candidates at most, so a wrong mend is some two million times less likely than damage that passes the first checksum unnoticed. A log that is only read keeps its changes in memory.

**Cost.** Records and entry headers are summed twice, but no payload is. Version 0.1.0 ignores the field, and the frames that it wrote are not mended.

**Test.** `TestThreeFlippedBitsDoNotPassForAnother`, `TestOneBitIsMendedAnywhereInALargeFrame`, `TestAMendedEntryReadsFromALogThatIsNotWritten`, `TestEachBitOfAFrameIsMended`.

A tester read the fix for wrong mends, and found none. Its tests fail without it.
