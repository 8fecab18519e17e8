# Routes with long keys take a node past its memory

**How it showed.** A read-only client split a range at keys of 4 KiB, by reading, and sent one frame of 100,000 gets to the wrong range. A node of 512 MiB reached 787.
With 1,024 such ranges, 150 connections that asked for routes and never read took it to 2,132 MiB, and kept new clients out.

**Cause.** The route in a refusal was not counted at all, and one in the answer to a Locate was expected to take 256 bytes. Both can take 8 KiB, and were queued whether or not they fitted.

**Fix.** A refusal leaves out a long route that does not fit, since it is only a hint. The answer to a Locate ends where it would pass what was expected, or what fits, and no more than that is copied from the range map.
A Locate that the range map can answer no longer gets a goroutine, so its connection is not read on until its answer has been counted.

**Cost.** Where ranges are bounded by keys of over about 100 bytes, a client needs more Locates to learn all routes.

**Test.** `TestRefusalsLeaveOutRoutesThatDoNotFit` and `TestTheAnswerToALocateIsNoLargerThanExpected`; on real processes, `TestRefusalsWithLongRoutesStayWithinMemory` and `TestUnreadLocatesStayWithinMemory`.
