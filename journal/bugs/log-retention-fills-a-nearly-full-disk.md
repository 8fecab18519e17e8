# A nearly full node fills its disk with log, and stays full

Status: open.

**How it shows.** One node of three had 340 MiB free, of which 256 are its reserve. Clients overwrote a single key. The node became full with 80 MiB of log and 1 MiB of data, and was still full 40 s after the last write.
It then refuses writes, and as a follower is sent none. The other two serve, so no write is lost, but its ranges have no voter to spare.

**Cause.** What a log keeps does not depend on the room that is left. It keeps its retention, of 128 MiB, and for a replica that is away up to an eighth of the whole disk. It gives up the retention only once half of the reserve is gone too (`diskRoom.scarce`).
But a node stops taking writes at the reserve, so it never gets that far.

**What was tried.** Nothing. To shrink the log from `diskRoom.tight` on looks right, as [for a leader's copies](slow-follower-fills-its-leaders-disk.md). It would cost snapshots for followers that lag, and must not count the freed room as [lent](loan-keeps-a-disk-full.md).

**Test.** `TestANearlyFullNodeDoesNotFillWithItsLog`, which is expected to fail.
