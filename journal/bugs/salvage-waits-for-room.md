# A damaged node without room for its salvage does not start

Status: open.

This bug is open.

**How it showed.** A salvage writes again what it cuts out, and compacts the rest of the damaged file. If the disk lacks the room, the node waits for more, and serves nothing meanwhile.

**Cause.** The damaged files are kept until the salvage is done, since they may hold a range's last copy.

**What was tried.** One fix was built, in `fab122c8`, and undone. A node that had been declared dead asked another whether each of its ranges ran on two other nodes. If so, and if three quarters of its data would fit again,
it started with an empty store. Its files were kept until two other replicas of each range had been read in full, and were then deleted to make room for the copies.

**Independent test.** An independent tester ran that fix, and the program from before it, on three nodes with 54,000 keys of 16 KB in 32 ranges. One had a bad block, on a real file system with 60 MiB free.

| Then | Before the fix | With it |
|---|---|---|
| Nothing more | The node waits for room | It gives up 31 sound replicas. Eight or nine then wait for room, with no copy left on that node |
| The other two disks are lost, the node is given room, and `recover` runs | One key is lost | **A quarter of the keys are lost:** 13,500 and 13,501 in two runs |
| The other two each have a bad block in one other range, as yet unfound | Once the node has room, its sound copy heals both | Room does not help. That range is down until `recover` runs, which lost nothing |

So one bad block cost every replica, and a cluster with a sound copy no longer healed. Both break a promise, the first can lose data, and the operator still had to make room. The wait loses nothing, and so is the lesser harm.

To demand that all the data fit again would leave out every full disk, which is what this bug is about. It would also still delete sound copies before their successors have come. And to read the other replicas first would
only narrow the third row. No way is known to make room without giving up sound copies.

Two other ways were weighed, and not built:
- Start with an empty store unasked. Disks tend to fill together, so two such nodes would leave ranges with one running copy, and three with none.
- Let the salvage use the quarter of the reserve that is kept for the log. The damaged files stay until the node has run, so it could be left without the room to run.

**Test.** `TestASalvageOnAFullDiskEnds`, which is expected to fail. `TestASalvageWithoutRoomChangesNothing` demands the opposite of the same call, so a fix must tell the salvage that other copies exist.
