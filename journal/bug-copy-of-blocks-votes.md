# A disk restored from a copy of its blocks votes, if no witness can be reached

**Open. No fix is possible.**

**How it showed.** C is down. B's blocks are copied, as LVM or a cloud's snapshot does. A and B confirm a write, A stops, and the copy is put back. B and C then serve the old value.

**Cause.** Take two runs, with C down at first. In one, B loses power at time t, and A is then destroyed. In the other, B's blocks are copied at t, A and B commit a write, A stops, and the copy is put back.
B and C start with the same bytes in both, and hear the same silence from A. In the first they are a majority and must serve. In the second they must not. No program can do both.

The argument also covers a clone made from blocks, a machine rolled back with its memory, a file system's own snapshot, old contents that are written into the files that are there (as by `rsync -r --inplace`), and going back to a directory whose copy has run in its place. It covers a witness that
is up but knows nothing, too: one that no heartbeat reached in time, or that restarted within a second of it.

**What was done.** [Copies of files](bug-copied-directory-votes.md) are caught. `touch LOCK` makes a copy of blocks count as one. Once a witness returns, [its log is kept and the loss is reported](bug-forked-log-is-overwritten.md), with [rare exceptions](bug-fork-beyond-comparison.md).

**Test.** `TestForgetfulVoterFromABlockSnapshot` is expected to fail. `TestForgetfulControlPowerCutWithOneNodeDown` is the first run. Both need root, for a loop device.
