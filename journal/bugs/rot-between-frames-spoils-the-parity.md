# Rot between the log's frames is never found, and spoils the rebuilding of a page

**How it showed.** One bit changed in the padding after a frame, and the node ran for more than a pass of the scrub. It was stopped, and another page of its log was zeroed. The start retired the store. Without that bit it rebuilt the page.
A tester of [the parity](bad-log-record-costs-the-store.md) showed it on a cluster of one node, in two runs of two.

**Cause.** No checksum covers the up to 31 bytes after a frame, so the scrub passed over them. The parity takes them for zeros.

**Fix.** The scrub takes padding that is not zero for damage, and the segment is dropped like any damaged one. Version 0.1.0 pads with zeros too.

**Cost.** None. Rot that the scrub has not yet reached still spoils a rebuild, as any second damage does.

**Test.** `TestTheScrubFindsRotBetweenFrames`. The run above now keeps its store.

A tester of the fix scrubbed a log that 0.1.0 had written, and under load through five kills, and no damage was reported. Nor was any after the power cuts of the random test, but [one rare tear](torn-padding-passes-for-rot.md) passed for rot. That is mended.
