# Damage to the data

## The problem
Until `054a3ef` any checksum error retired the whole store. An independent check flipped one bit in the first range on one node of three, and
one in the last range on another. Every range still had two perfect replicas, and `drover verify` lost them all, because both stores retired.
One bit ended a cluster of one node. Nothing read cold files either, so rot was first met during a repair, when a store can least be spared.

A voter's promises are in its Raft log, so it can lose data and stay itself: [waiting-replicas](waiting-replicas.md) has that half, and
[log-damage](log-damage.md) the log's. This entry is about storage's half. It must open with the unreadable replicas absent and all others
whole, and it must get the bad file out of Pebble, whose compactions would otherwise fail on it for ever.

## What Pebble 2.1.7 does around a bad block
The first six were shown on the real library before this work began. The last two were found during it.

| If you | Pebble |
|---|---|
| Only delete the range | Still reads the bad block in compactions, which fail without end until all writes stall |
| Excise the range | Takes a failed seek at the edge of the cut for the end of the table. It returned no error, and deleted 11 sound ranges of 20 |
| Excise over a bad blob file | Goes on counting its values as live, and panics when it rewrites them |
| Excise while a view is open | Empties the view without an error |
| Excise after a batch | Makes the excise durable first, so a crash can leave records without data |
| Scan to find rot | Answers from its cache |
| Scan up to the last key of a sound block | Loads the next block to learn that the scan is over, and fails if that is bad |
| Open a store that lacks a blob file | May start to rewrite that file before `Open` returns, and panic, at every start |

## The options
| Option | Why not, or why |
|---|---|
| Give up all the data, and fetch every replica again | Three nodes with one bad bit each would have no copy of anything. |
| Copy every readable replica to a new store | It is simple, and stays as the last resort. But it needs room for a second copy, and time for the whole store. |
| Give up every replica within the bad file's bounds | A flush of random writes makes files that span every range, so this is often the first option again. |
| Cut in place, keep a checkpoint, and install from it again the readable replicas that the cut took | This was the plan. Every step changes the only live copy, so each needs its own argument about crashes and about a cut that goes wrong in silence. |
| **Cut a hard-linked draft, and swap it in** | Chosen. It costs the same, and a draft that meets any trouble is simply deleted. |

Only the chosen design and its last resort were built.

## The cure (`storage/cure*.go`)
Damage stops storage. The node writes a note that names the file, and executes itself again with the same process ID and identity.
The note need not be written before the failed read returns, as first planned, since storage [edits no manifest after one](failed-io.md).
Before any replica opens:

1. **Check** the named file, block by block. A table's index gives the keys of each run of bad blocks.
2. **Draft.** Link the files into a new directory. The original is from now on only read.
3. **Excise** each run from the draft. The cut begins a block early, because of the seventh row above.
4. **Restore.** For each replica, copy back from the original its keys that lie in a cut, and its values that lie in a bad blob file.
   A replica is given up exactly when that read fails. So a readable replica never leaves its place, and none needs installing again.
5. **Clear** all that belongs to no replica that was kept. That also covers one whose records, and so whose span, could not be read.
6. **Compact** until the draft uses no damaged file and no table that was cut, and read back every new file.
7. **Swap** with three renames, of which the first commits. The note is inside the original, and goes with it.

A failed read that the known faults do not explain deletes the draft, and the cure starts over: first with every file checked, then with the whole
bounds of the bad files cut, and last from an empty draft. A wider cut costs copying but no replica. The manifest and the current
[journal of records](records.md) cannot be done without, so [each has a copy](../bugs/one-bit-costs-all-data.md). Damage to both leaves an empty store.

**It cannot loop.** Each cure removes a file. A second finding within an hour has every file checked. A file that reads well after all costs nothing
the first time, and is replaced the second. Bytes that the disk fails to read get a second look two seconds later, and count as lost only
while the note itself can be read. After three cures that never returned, the next starts from an empty draft.

**The journal now has tables of its own.** Its pages sort first, so in every flush they shared a block with the system range and the first keys of
the first range. One bit there cost all the data. This adds a small file to each flush, and no cost showed (see below).

## The scrub (`storage/scrub.go`)
It reads each table and blob file, and the manifest, with `O_DIRECT` in pieces of 256 KB, and checks every block. So neither cache can
vouch for the disk, and neither is filled. It goes from the newest file to the oldest and saves its place. The first version went the other
way, and a node that wrote faster than it scrubbed, and restarted now and then, would never have come back to its old files.
A store under 256 MiB is paced as if it were that large, so that an idle node does not read the same few files all the time.

## What is kept, and for how long
The original stays as `data.damaged-N`, and a retired store as `set-aside-N`, which now has its identity inside. Either may go when the planner's
view is complete, and each range that lists the node has a running replica there again, or else two others that have just been read in full and agree.
That last test reads a whole store twice over, so it is made only when the disk is too full for the copies to arrive. A range that no longer
lists the node was replaced by a snapshot, which two nodes read in full. A retired store is deleted only when its room is needed.

## What it costs
All figures are from one busy machine of 32 cores, at a load average of about 25, with `GOMAXPROCS=4` and the files
in the page cache.

`BenchmarkCure` writes 2 GB to 200 ranges in random order, and flips one bit. Each cell lists all its runs. A cure lost one replica, and in two runs lost two.

| The bit is in | 1,000-byte values: seconds | MB written | 100-byte values: seconds | MB written |
|---|---|---|---|---|
| The newest table | 0.9, 0.9 | 17, 16 | 12.0, 2.1, 10.1 | 1,075, 220, 1,111 |
| The oldest table | 0.6, 0.2 | 12, 2 | 0.6, 7.8, 0.4 | 36, 909, 40 |
| A blob file | 1.0, 0.8, 1.0 | 19, 20, 18 | | |
| A table that the note does not name | 2.5, 2.8 | 5, 2 | 2.5, 2.2, 1.9 | 36, 36, 36 |

The slow runs are step 6. I take them to be tables in the upper levels, which cannot be compacted without the others there; I did not check that.
If so, they grow with the memtables and not with the store. The last row does grow with the store, and so does the third: a blob file is freed only by
compacting every table that refers to it, which after random writes is most of the keys, though none of the other large values.

`BenchmarkNodeLoad`, three runs of 12 s each, in turn. The neighbours moved the p99 far more than either change did.

| | Cores | p99 of a get, µs |
|---|---|---|
| The journal in the data's tables | 0.98, 0.92, 0.97 | 86, 121, 71 |
| In tables of its own | 0.97, 0.95, 0.94 | 69, 123, 65 |
| And a scrub at 4 MiB/s | 0.97, 1.00, 0.95 | 71, 121, 72 |

An idle node with 320 MB of data used 1.6% and 1.7% of a core with the scrub off, and 2.7% and 3.1% at the default rate, the log's scrub included.

## How it is checked
- `TestCureOfRandomDamage` flips bits in, shortens or removes up to three files. Every replica must be whole or gone without a trace, and for each that is
  gone, an ordinary store must fail to read it from the damaged files. 3,000 seeds passed. Of those, 720 lost nothing, 690 up to five replicas, 328 more, and 1,262
  everything. The last is high because the test picks files and not bytes, and its stores have few files, of which one is the journal's.
- The power is cut before each of a cure's syncs and renames, about 50, and its operations are failed in turn.
- Six deliberate bugs were tried. The tests caught five at once. The sixth, a draft that ignores failed reads, is the very trap that this design is
  for, and it survived three versions of the test that was meant for it: the cure happens to read the edges of each cut from the original too, and noticed
  there. `TestAFailedReadDuringACutLosesNoKey` fails the read in the draft alone, and catches it.
- On real processes, the test of the check's recipe failed before the change, at the first store that retired. Now every key reads back and no node changes its ID,
  whether a get, `verify` or the scrub finds the bits.

## What went wrong on the way
- A draft that was thrown away also told the node that its storage had failed, and cost a second restart. Only the test on real processes showed it.
- I assumed that Pebble stops a scan at a block's separator. Cuts that began there sometimes left a table that could not be compacted.
- The panic on a missing blob file was there before, and the random test met it only once its removals were made durable. Until `Open` has
  found every blob file, nothing in the background may now read one.
- A second run of `chaos` (seed 857352, four minutes of disk faults and power cuts) failed its check of availability. With a quarter of its reads
  failing at random, a node restarted three times in six seconds, and its Redis port was closed meanwhile. No replica was given up, but four attempts at a
  read were too few: one read in 256 failed them all. Storage now makes ten and the log twelve, in the same time. A real bad sector, at which each attempt
  can take seconds, is reported that much later. One more silence in that run came when three nodes at once saw the machine's own disk stall.
  The same seed then passed, with five spells of failed reads and no restart for them.

## What is left
- A replica whose last key was the last before a bad block could be given up with it. [That is mended](../bugs/neighbours-block-costs-a-replica.md).
- A node without room for its cure stays down until it is given some.
- In a cluster of one node, the original is never deleted, and comes to hold a whole old copy of the data. [`drover recover`](recover.md) reads it.
