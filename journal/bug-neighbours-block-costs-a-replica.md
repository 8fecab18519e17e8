# A sound replica is given up with its neighbour's bad block

**Open.**

**How it shows.** A bad block begins with the first key of a range. The replica before it is given up too, although each of its keys can be read. A larger cluster copies it again; if it was the only copy, it is down until `drover recover` has run.

**Cause.** Pebble reads on into the next block to find where a scan ends, and a replica that cannot be scanned counts as damaged.

**What was tried.** No change yet. It would not be enough to stop the scan in time. A table's index has only some key between two blocks, and if that lies within the earlier range, nothing
shows that the bad block held none of its keys. To keep the replica then could lose one in silence. Blocks would have to end where ranges do, or the index would have to name each block's first key.

**Test.** `TestABadBlockSparesTheReplicaThatEndsBeforeIt`, which is expected to fail.
