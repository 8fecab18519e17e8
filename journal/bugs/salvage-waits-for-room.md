# A damaged node without room for its salvage does not start

Status: open.

**Mended, unless the salvage must copy more keys than the disk holds.**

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
only narrow the third row.

Two other ways were weighed, and not built:
- Start with an empty store unasked. Disks tend to fill together, so two such nodes would leave ranges with one running copy, and three with none.
- Let the salvage use the quarter of the reserve that is kept for the log. The damaged files stay until the node has run, so it could be left without the room to run.

A file of ballast was weighed too. It is only a larger reserve: a bad file of values needs room for most of the store's keys.

**Fix.** All of those asked where to find the room. But nearly all of it is for the compactions that free the damaged files, and sound replicas can serve without those.
A salvage that runs out of room now starts over without them (`salvage/unfinished.go`). It cuts out the bad blocks, copies back the sound keys in the cuts, gives up the replicas that it cannot read, and lists the files that it has left in `UNFINISHED`.
Values in a bad file of values are read, but not copied. That is so little that it may use the log's quarter of the reserve, down to a sixteenth. No sound copy is given up, and the original is kept as before.

While a listed file is in use, the scrub passes over it, and no compaction or rewrite reads any file of values [until no table leads to a bad block](cramped-salvage-frees-nothing.md). Pebble panics at a bad one, and rewrites those of a cut table for ever.
Once there is half as much room again, plus half of the margin, the engine stops in its turn for the rest of the salvage. If that fails too, the next try waits for more.

**Cost.** A second restart, which counts as a second finding. Until then, `verify` and the scrub find no further damage in the listed files.

**What is left.** The keys in a cut must still be copied. That is much if a whole table of an upper level is lost, and all the data after three salvages that killed the process. The node then waits as before.
So it does if a read meets the known damage again, since another such salvage would change nothing.

**Test.** `TestASalvageOnAFullDiskEnds`, `TestAFullDiskCostsASalvageNoReplica` and, on real nodes, `TestADamagedNodeOnAFullDiskComesBack`.
`TestASalvageThatMustCopyEndsOnAFullDisk` shows what is left, and is expected to fail.
