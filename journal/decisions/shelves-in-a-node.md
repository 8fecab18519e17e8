# Shelves in a node

**The problem.** [Package `shelf`](shelves.md) was finished and unused. A node had to run on it, with every guard that users' only copy has on Pebble, and with nothing above `disk/` knowing which layout it has.

**The decision.** Shelves are a second *layout* of the one `engine.DB`, behind `--layout shelves` and `--convert`, which are off by default. Pebble keeps the records, and gets them only at checkpoints.
They stay off until [what is missing](#what-is-missing) is done, and someone else has tried to break them on real machines.

## What was chosen
| Question | Chosen | Not chosen, and why |
|---|---|---|
| The seam | Inside `DB`: under the overlay, the row cache and the key index. Reads walk `storedPairs`, which also made one function of the scan, the reverse scan and `Measure` | A second `Engine`: it would repeat those three, the journal, the mirror and the copies |
| Records | The committer holds their changes back. A checkpoint syncs the trays, and then flushes one batch with the marker, the description and a page of the journal | Records on shelves: the mirror, which spares a replica whose records are in a bad block, would have to be built again. Letting Pebble have them at once: it flushes when it likes |
| A snapshot's commit | Its records are a page of the journal, in the batch of `KeepStages`. One lock covers the install and that batch | Installing outside the lock: a checkpoint in between would keep pairs that no replica owns |
| Which layout a directory has | It is on shelves if Pebble has their description. Files of shelves without one are damage | A file that names the layout: a second commit point |
| Barring 0.4.0 | The node asks for shelves only once `identity.json` says that the cluster is at 0.5, which already bars older programs | A key that 0.4.0 cannot parse: it would call that damage, and salvage |
| Conversion | The same as a new directory: shelves adopt whatever Pebble has, in one batch. A span's release is a range tombstone, which Pebble's reclaimer frees | An excise: its cut tables have their values rewritten for ever ([failed-io.md](failed-io.md)). Starting without a restart: the committer would have to change layouts under its readers |
| Damage | As on Pebble: the DB stops, and a salvage links all files of shelves into its draft and drops the replicas that it cannot read. That copies nothing | Setting replicas aside while the node runs: the store cannot do that yet, for either layout |
| The scrub | File by file, past the page cache, and only the bytes that some key needs. It holds one shelf at a time | Whole files: a tray has no heads to walk by. A view of all a tray's shelves: it would pin a sixteenth of the store for hours |
| An index whose first copy the disk refuses | The DB stops, and the salvage folds that shelf again. The scrub, which finds most, mends without a stop | Going on with the twin. That is kinder, but the test of failed I/O holds every layout to "an unreadable file stops the DB", and the operator should learn of the disk |
| A disk that fills | Trays stay within the free room. On a full disk the folds that free most go first, and none runs far ahead of the checkpoint that frees its files | Only refusing folds first: clearing a tray of new keys needs 5.6% of the data free, and the reserve is 1% |
| Memory | Three quarters of storage's share go to Go's heap. Indexes may borrow half of the row cache | |

## What it costs
Three nodes and then four or five, on six cores of a VM whose 32 had a load of 20 to 50. Each figure is one run. CPU is from 15 s of one node's profile, and good to about a fifth.
**Only a tenfold difference in latency means anything here:** shelves had a steady write p99 of 15, 31 and 57 ms in three runs of `grow`, with bare syncs of up to 175 ms.

| | Pebble | Shelves |
|---|---|---|
| `grow`, 1,312 ranges, 0.84 GB, 15,000 writes a second for 100 s: storage's µs for a replica's write | 12.8 | 9.0 |
| Of that: the committer with the caches; flushes and compactions, or folds and checkpoints | 4.7; 8.2 | 4.9; 4.1 |
| The same at 7,500 a second for 30 s, before Pebble's first compaction | 6.3 | 8.4, before busy trays |
| Its moves, CPU s in 15 s: a sender; a receiver with its commits | 0.81; 1.68 | 0.59; 1.49 |
| `flood`, 1.3 GB in ranges of 50 MB: CPU s for a moved GB, senders + receivers | 2.6 + 2.9, and later the separation of values | 1.1 + 3.5 |
| Its write p99 before → until nine tenths had moved; MB/s into a new node | 4.6 → 16.4; 62 | 7.2 → 6.6; 64 |
| `deep`, 1.5 GB with `--memory 128MiB` and no cap on the page cache: the load took; requests that then failed | 73 s; 434,995 | 41 s; 0 |
| Its CPU s in 15 s before the moves: gets; the collector; compactions and flushes, or folds | 6.3; 4.8; 4.4 | 2.2; 1.3; 0.85 |
| Its write p99 before → during, ms; MB/s into the new node | 3,703 → 3,047; 50 | 18 → 87; 78 |

A receiver in `flood` spends 1.3 s/GB in `pwrite`, most of it on first touches of the page cache, 0.8 on filling the row cache, and 0.7 on its socket. The pace of moves, and not storage, seems to have set the MB/s.

### What each change gained in `grow`
| Change | Before | After |
|---|---|---|
| A *patient* store, within 15 s of a drop or a snapshot, does not fold holes or small shelves. Pieces of a shelf keep their shared index loaded | A sender's folds: 0.78 s | 0.29 s |
| Small stages take their buffer from a pool | A receiver: 1.67 s | 0.93 s |
| A busy store may keep eight memtables more in trays, as Pebble does in level 0 | | Not measured by itself |

## What went wrong
- **"Once the data is on shelves, Pebble's damage is only of records."** One block of records reaches from one space to the next, over the keys where data would lie. The salvage read that gap, and gave up 19 replicas of 20.
  An end-to-end test found it at its first run on shelves. It now reads only the spans that are still to be converted.
- **"Folds stop at three eighths of the reserve, so a checkpoint always has room."** They judged by a reading of the disk that was late, and 24 MB of files then waited for a checkpoint that could not write. Folds now wait once the files that they have retired pass half of the room.
- **"What a checkpoint must still write is the buffers."** With keys of 1 KB and empty values it is mostly lists, each written twice. In `TestDeletingSmallValuesFromAFullDiskFreesIt`, which had passed, one node ran down to 60 MiB,
  under the quarter of its reserve, with 111 MB of trays waiting for a checkpoint that could not write. It stayed so. Lists now count as unwritten, are saved sooner as room shrinks, and are not merged into tiers without room.
  Which of the three mattered was not isolated. The fullest disk then stopped at 290 and 306 MiB.
- **Most tests of salvage passed at once, on nothing.** Their store writes to space 1 without asking for it, a snapshot then got that space, and on shelves a snapshot replaces its whole space. The few that failed showed it.
- **A new directory waited for its first flush,** which a full disk refuses. Only the first file of shelves waits for that now.
- **A checkpoint that lacked room held the committer,** and so every view. A full node could not have sent its ranges away.
- **"A test that passes on shelves holds on shelves."** One expects a stalled ingestion to leave a backlog. On shelves the committer goes on, so it passed only while it outran that, and otherwise hung.
- **A fold told of damage only once it had the store's lock,** whose holder was waiting for the same dead disk.

## How it is tested
| Test | On shelves |
|---|---|
| `engine`, `salvage`: `TestOnShelves` | The conformance suite, the model, power cuts, full disks, random damage and kept files: the tests as they stand. The others name Pebble's files, and `shelves_test.go` has their like |
| `TestShelvesUnderFailedIO` | Nine kinds of failure at every operation. Shapes 0 and 3 have been run |
| `TestAConversionSurvivesAPowerCutAtAnyStep`, `TestSalvageDuringAConversion` | Under writes and drops |
| `e2e` | 44 tests of damage, full disks, `recover`, backups and merges. Three of their cases look for users' keys in Pebble's files, and are skipped. One more test goes from 0.4.0 through a conversion |
| `chaos` | 60 s of all faults with mixed layouts; 50 s of stalled and corrupt disks on shelves; 30 s of `kill-all`, corrupt disks, joins and drains, mixed; an upgrade from 0.4.0, mixed |
| `tools/blockfault`, on ext4 | `power`, `failed-writes`, `salvage-power`, `bad-sector`, `read-outage` and `full`, once each |

## What is missing
None of these gives a wrong answer, or loses what another replica has.

- **Deletes of long keys can wedge a full disk.** `TestDeletingSmallValuesFromAFullDiskFreesIt`, with keys of 1 KB and empty values, still fails on shelves in some runs, and so may `.ci/slow`.
  Since lists are counted it has passed once, been cut short once, and failed once: after 358,175 of 489,570 deletes a disk had no room at all, and deletes stopped. Reads went on, also after a restart.
  The cause is not traced. Each such delete writes its key twice, so they may simply outrun the folds, and nothing slows them by the room that is left.
- **A node that gets below a quarter of its reserve frees nothing,** even files that are wholly dead, until something else makes room: only a checkpoint lets a file go.
- **Damage restarts the node,** as on Pebble.
- **A bad block costs the keys from its own first to the next block's.** So it may cost the replica of a neighbouring range that has no key in it, which Pebble's bounds of blocks spare.
- **A lost description costs all of the node's data,** as a lost journal does. It has a copy, made a moment after each flush.
- **The scrub does not read dead bytes,** and a bad copy of an index that it mends is only logged.
- **A conversion needs a restart to begin,** and pauses on a full disk. Going back is a drain.
- **A checkpoint holds the committer** for about 20 µs for each shelf that has changed, which is most of a second at 1.1 TB. Whether the overlay absorbs that is not measured.
- **A commit of snapshots costs a flush of Pebble,** with about twice the syncs of an ingestion.
- **`Measure` reads whole bases,** so a range's size costs a read of its data. `Weigh` is not used yet.
- **A scan that the key index cannot serve reads its values from files,** even those that the row cache has.
- **No direct I/O.** Bases pass through the page cache.
- **Not measured:** tails of latency, capped memory, more than 1.5 GB, the time of a start, small and huge values, and 70,000 ranges.
