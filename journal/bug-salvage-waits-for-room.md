# A damaged node without room for its salvage does not start

This bug is open.

**How it showed.** A salvage writes again what it cuts out, and compacts the rest of the damaged file. If the disk lacks the room, the node waits for more, and serves nothing meanwhile.

**Cause.** The damaged files are kept until the salvage is done, since they may hold a range's last copy.

**What was tried.** Nothing. The node could give up all its data if other nodes have sound copies of its ranges, but it cannot ask that before its store is open.

**Test.** `TestASalvageOnAFullDiskEnds`, which is expected to fail.
