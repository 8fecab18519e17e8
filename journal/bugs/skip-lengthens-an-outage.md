# Skipping a backlog can make a busy range's outage longer than in 0.3.0

Status: fixed.

**Found by** an independent test of replication.

**How it shows.** Three nodes have a range of 240 MB. One returns 45 MB behind over 100 Mbit/s, and another is killed. Clients offer 9 MB/s.
The voter skips, and some 35 s later all writes stop while its snapshot is on the way, mostly as unknown. Reads go on, and `verify` passes.

| Program | Silence at the kill, s | Later, s |
|---|---|---|
| 0.4.0, three runs | 1.8, 1.5, 1.7 | 9.8, none, 11.1 |
| The same with its upgrade unfinished, so without skips | 7.1 | none |
| 0.3.0 | 3.6 | none |

**Cause.** Bare logs stopped at half of the log's limit, whatever the node had to spare. That limit follows `--memory`, and says how much to keep for *others*. It has nothing to do with how long a copy takes.

**Fix.** Beyond that they go on growing while the node can hold them. Each entry takes memory, so there may be as many as writes of 128 bytes would have made within the old bound.
And the disk must have room for the log once more, since it may be moved, and for a copy of twice `range-size`. Otherwise the log could take the room of the snapshot that ends it.

| Rejected, on paper | Why |
|---|---|
| Do not skip if the write rate would fill the log first | The range is then silent for its backlog, which is the bug that skips are for |
| Slow the writes, so that the room lasts as long as the copy | Never silent, but a terabyte would hold writes to a trickle for hours, beside an empty disk |

**What it costs.** Once the log is past its limit, the node drops the entries that it kept for other absent voters, and those then need snapshots.

**Tests.** `TestWritesGoOnUntilASlowCopyEnds` fails without the fix. `TestABareLogLeavesRoomForItsCopy` holds the bound.
