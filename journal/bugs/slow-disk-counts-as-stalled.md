# The second sync made slow disks count as stalled

**How it showed.** Once each batch [took two syncs](last-batch-rots.md), a disk with flushes of 250 ms counted as stalled. Two such disks made their ranges refuse writes, which they had taken before.

**Cause.** The limit of 500 ms was meant for one sync, and was applied to the batch.

**Fix.** A disk whose recent batches were slow, but ended, gets half as long again as the longest of them, and a second at most. A sound disk that stops is found after 500 ms, as before.

**Cost.** A disk that was slow or has stalled within its last eight batches, and then stops, is found up to half a second later.

**Test.** The script `slow_disk_is_not_stalled`.
