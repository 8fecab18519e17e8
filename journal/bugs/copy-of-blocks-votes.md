# A disk restored from a copy of its blocks votes, if no witness can be reached

**Fixed.** [Every start is in doubt](../decisions/every-start-is-in-doubt.md) unless a token in memory shows that only the process restarted, and [range IDs are hashes](../decisions/range-ids.md). The proof below stands, but it shows only that one of two promises must give: the range now waits in both runs. `TestForgetfulVoterFromABlockSnapshot` passes. What follows is the entry as it was.

**How it showed.** C is down. B's blocks are copied, as LVM or a cloud's snapshot does. A and B confirm a write, A stops, and the copy is put back. B and C then serve the old value.

**Cause.** Take two runs, with C down at first. In one, B loses power at time t, and A is then destroyed. In the other, B's blocks are copied at t, A and B commit a write, A stops, and the copy is put back.
B and C start with the same bytes in both, and hear the same silence from A. In the first they are a majority and must serve. In the second they must not. No program can do both.

The argument also covers a clone made from blocks, a machine rolled back with its memory, a file system's own snapshot, old contents that are written into the files that are there (as by `rsync -r --inplace`), and going back to a directory whose copy has run in its place. It covers a witness that
is up but knows nothing, too: one that no heartbeat reached in time, or that restarted within a second of it.

**Range IDs.** Such a disk also numbers new ranges as its original did, which is [mended only for copies that are noticed](copy-reuses-range-ids.md). An independent tester showed it on five nodes, with an image of ext4, before and after that fix.
Two ranges were `r1000010000`. When all nodes were back, two sound nodes took the other range's log for a fork and set their stores aside. Their keys and the system range were then unavailable, and `status` warned of lost writes.
So every restart now skips up to 10,000 IDs, at random. Two runs from one disk then meet with a chance of about one in 10,000 for each range that they make. A node's IDs last for 67,000 starts, where they lasted for 100,000, which is why the leap is no longer.
The five nodes were run once more, and kept every key. It does nothing for a machine that is rolled back with its memory. `TestTwoStartsFromOneDiskSeldomShareARangeID` fails without it. No test shows what is left of this part.
Another independent tester reran the five nodes, which kept every key, and saw the test fail without the leap. Three nodes went from 0.1.0 to this version and back twice, with splits each time, and reused no ID.

**What was done.** [Copies of files](copied-directory-votes.md) are caught. `touch LOCK` makes a copy of blocks count as one. Once a witness returns, [its log is kept and the loss is reported](forked-log-is-overwritten.md), with [rare exceptions](fork-beyond-comparison.md).

**Test.** `TestForgetfulVoterFromABlockSnapshot` is expected to fail. `TestForgetfulControlPowerCutWithOneNodeDown` is the first run. Both need root, for a loop device.
