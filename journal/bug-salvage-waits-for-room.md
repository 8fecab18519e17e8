# A damaged node without room for its salvage does not start

This bug is open.

**How it showed.** A salvage writes again what it cuts out, and compacts the rest of the damaged file. If the disk lacks the room, the node waits for more, and serves nothing meanwhile.

**Cause.** The damaged files are kept until the salvage is done, since they may hold a range's last copy.

**What was tried.** Nothing was built. Three ways were weighed:
- Start with an empty store, and keep the files. That gives up every sound replica unasked. Disks tend to fill together, so two such nodes would leave ranges with one running copy, and three with none.
- Let the salvage use the quarter of the reserve that is kept for the log. The damaged files stay until the node has run, so it could be left without the room to run.
- Give up all the data only if other nodes have sound copies of its ranges. That is safe, but the node cannot yet ask before its store is open.

**Test.** `TestASalvageOnAFullDiskEnds`, which is expected to fail. `TestASalvageWithoutRoomChangesNothing` demands the opposite of the same call, so a fix must tell the salvage that other copies exist.
