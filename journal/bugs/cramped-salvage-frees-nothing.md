# After a salvage on a full disk, deletes free nothing

Status: fixed.

**How it showed.** An independent test of full disks filled three nodes of 400 MiB, left one of them 30 MiB, spoiled a block of its values, and deleted four keys of five.
That node kept 124 MiB for 25 MiB of data, and its lost replica never came back. With two such nodes every put was refused. Without the bad block the room was back within 10 s.

**Cause.** A circle. Until [a cramped salvage](salvage-waits-for-room.md) is finished, no file of values is rewritten. And it waited for room that only those rewrites could give.

**A first fix, which the second replaced.** The salvage copies only live values, so the engine asked for the rest of it once half of them were gone. That cost a restart each time. Fewer deletes freed nothing, and the test with one such node failed as before.
We thought that nothing could be rewritten meanwhile, since Pebble picks the file by itself, and has no way to leave one out.

**Fix.** It need not leave one out. A rewrite reads only the blocks that some table refers to. The bad ones were among those only because no compaction had yet dropped the keys that the salvage had deleted.
The running engine now reads each table's list of blocks, and compacts those that name a bad one, or that the salvage has cut (`engine/unfinished.go`). It goes cell by cell, and copies no value from a file of values.
Once no such table is left, rewrites resume, and may replace the damaged file like any other. If a table still names a bad block after four rounds, the engine reads its keys' values, since the file may have gone bad in a second place.

The test that found the bug then passed with one such node and with two, in one run each. They went from about 135 MiB to 29 within 10 s of the last delete, with no second restart, and the lost replicas were back.

**Cost.** Those compactions, and a read of the damaged files' live blocks at each start. A damaged file that no rewrite has replaced still costs a restart once there is room, and the scrub passes over it until then.

**Test.** `TestDeletesFreeRoomAfterACrampedSalvage`, `TestAFileThatASalvageLeftGoesBadAgain` and `TestNoRewriteMeetsTheDamageThatASalvageLeft`, which passed with 500 seeds.
One of them first showed that a cut table of one key was never compacted (`TestACutTableOfOneKeyIsReplaced`).
The first test replaces the test of the first fix. That one demanded the restart, and this one demands the room without it.
