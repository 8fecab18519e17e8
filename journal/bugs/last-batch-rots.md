# One bad byte after a power cut loses a confirmed write

**How it showed.** A and B confirmed a write that C lacked. B lost power at once, and one byte of that value went bad in its log. With A down, B and C elected a leader
and read the old value. It stayed when A returned.

**Cause.** Only the mark, or a later frame, proves that a frame's sync returned. The mark was written after each frame but not synced. So after a power cut a bad last frame
looked like a torn one, and was cut off.

**Fix.** A batch syncs the mark after its frame, and nothing is acknowledged until it has. A frame without proof was then never acknowledged, and a frame with proof is never cut off.

No single sync can do this. In one run the frame is torn and never acknowledged, and A is destroyed. In another it is acknowledged, rots to the same bytes, and A stops. B and C must serve
in the first and not in the second. Syncing the mark beside the frame, and not after it, would take each torn write for rot.

**Cost.** A second sync in series. Writes a second in `bench peak`, in two runs each, with three nodes and the driver on three cores and one shared, busy disk:

| Callers | Before | After |
|---|---|---|
| 1 | 1,300 and 1,530 | 730 and 819 |
| 64 | 15,838 and 16,311 | 11,971 and 12,684 |
| 4,096 | 65,751 and 74,117 | 67,960 and 55,286 |

A node also counts as slow at half the time for one sync that it took before, and [for a moment as stalled](slow-disk-counts-as-stalled.md). An election on slow disks takes twice as long. No format changes.

**Test.** `TestARottenLastEntryIsKeptThroughAPowerCut`, and `TestForgetfulVoterWhoseLastBatchRots` on a real file system. The simulator no longer spares the last frame when it damages a log.
