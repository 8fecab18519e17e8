# Shelves: users' data without compaction

**The problem.** The main job has nodes of 1.1 TB, in ranges of 256 MB. On Pebble such a node spends 24.5 µs on a replica's write and 13 s of CPU on a moved GB,
its write p99 goes from 4 to 23 ms during moves, and a bulk load of twenty times memory stops all its writes for up to 12 s.

**The decision.** Users' data is to lie on *shelves*: sorted files of about 32 MB, with later values in shared *trays*, their keys in memory, and no compaction. Pebble keeps the records.
This entry covers the study that chose that, and the second of five stages: package `internal/disk/shelf`. Its `doc.go` has the layout and the promises. [Shelves in a node](shelves-in-a-node.md) has the next two.

## What a study of 0.4.0 found
A trial of 1,150 lines ran inside real nodes, on four cores of a shared VM. It could neither restart nor outlast a fault. Each figure is one run, unless more are given.

| | Pebble | The trial |
|---|---|---|
| Write p99 before → during moves at 80 MB/s, ms | 3.9 → 22.8 | 4.4 → 5.1 |
| Asked for 450 MB/s: reached; write p99 | 90; 21 | 330; 7.3 |
| A node near its limit: write p99; read p99, ms | 77, 165; 372, 207 | 13; 13 |
| A moved GB, CPU s: sender + receiver + afterwards | 3.8 + 2.6 + about 7 | 1.7 + 0.9 + 0.6 |
| A cold get; a cold scan of ten, µs | 44; 240 | 21; 89 |
| A node loads 12.8 GB into 640 MB; requests that then failed | 234 s; 95,794 | 100 s; 0 |
| Values of 100 bytes: µs a write; bytes written for each | 17; 11.4 | 8.4; 17 |
| A small `grow`, all in memory: write p99 during, ms | 8.7, 11.5 | 11.2, 10.2, 16.9: no gain |

Of Pebble's 24.5 µs, compactions took 8.8, rewrites of values 4.9, flushes 3.6, the memtable and committer 3.4, and the rest 3.8. Every other way that it tried:

| 1 KB, 25,000 writes a second | µs a write | Worst 1%, cores | Written ÷ | Files ÷ |
|---|---|---|---|---|
| Pebble as it is | 24.5 | 1.80 | 2.5 | 1.42 |
| Compactions paced by their keys | 28.3 | 1.13 | 2.8 | 1.43 |
| That, with larger files, blocks and levels, and 35% dead | 22.6 | 1.38 | 1.9 | 1.87 |
| Values rewritten only into the lowest level | 18.0 | 1.13 | 1.8 | 3.2, and rising |
| [Base files](base-files.md), with later writes in Pebble | 15.0 | 1.45 | 2.3 | 1.91 |
| **Shelves** | **10.0** | **0.42** | 2.6 | 1.48 |
| Shelves at 20 times memory, with direct I/O | 9.9 | 0.47 | 2.3 | 1.43 |

It also weighed a newer Pebble (no release ingests files of values), values that stay in the Raft log (8 to 10 s/GB to read them back), `sendfile` (under 1 s/GB saved, none with TLS, and 1.45 times the bytes),
and a store for each range (others suffered tiny flushes and a pinned log). **The price of shelves** is a storage engine of our own, about 1% of the data in memory, and more wear with small values.

## What the package decides
| Question | Chosen | Not chosen, and why |
|---|---|---|
| Spaces | Keys are opaque, and the shelves divide all of them. A space is a prefix | Shelves within spaces, as in the trial: 70,000 small ranges would be as many files. Gaps between shelves: a fold could not tell an old gap from a drop |
| Who keeps the description | The caller, as keys and values. A checkpoint hands it only the changes, in a callback that runs after the syncs | A manifest of our own: two commit points, and records could be durable before their data. One blob: 5 MB a checkpoint at 1.1 TB |
| Keys of later writes, on disk | A list for each shelf and checkpoint, in chains of 16 that become one list of the next level. Loaded at first use | A list in each spill, all merged at the start: 0.54 µs a key, three minutes at 1.1 TB. Naming every list in the description: about 400 bytes a shelf and checkpoint. Saving each run that memory merges: about five saves of a key against three (both reckoned) |
| A lost list or index | Each is written twice, on different pages. The key is in its value's checksum, and not beside it | Keys in the pairs, as the study advised: rebuilding needs their order across trays, drops and folds, and a way to find records after a hole. The price: a tray without its lists says nothing |
| The end of a tray, after a crash | Left as it is. A start begins new trays, and a checkpoint moves on to a new page | Cutting it, as the study advised: `vfs.FS` cannot, and a salvage's hard links would be cut too |
| Memory | Indexes and saved lists are a cache. Folds come forward when lists pass their share, but trays always get a sixteenth of their room | Keeping all: it fails when memory is short. Folding without that floor: no bound on wear |
| Writes during a fold | The shelf notes later spills, and hands them to its pieces if a drop cuts it. The result replaces what is left | Giving up the fold at a drop: a shelf of small ranges would never be folded during moves |
| Skew | A shelf with under 11% of its base in the tray has those values copied forward | Folding it: 1.97 bytes written for each, against 1.63, with nine writes in ten to a twentieth of the keys |
| What cannot be read | The fold fails and changes nothing. That shelf's values are copied forward from then on, so a bad block or value pins one tray at most. A lost list pins all that the shelf writes to | Marking the keys lost: the disk may recover, and this may be the last copy |
| Sizes | `Weigh` adds up the index, and looks up 256 later keys a shelf to learn how many replace a pair | The index alone: it counts overwritten keys twice, up to 45% too much. A hash and size for each key: 4% of the data with values of 100 bytes |
| A snapshot's commit | `KeepStages` describes only the new bases. A start installs them again | A whole checkpoint: a second with 34,000 shelves |
| Filters | None. Lists are exact, so an absent key costs one read, as a present one does | Pebble's Bloom filter, at 10 bits a key: 1% of the data with values of 100 bytes. Worth trying if absent keys prove common |
| Libraries | `vfs.FS`, CRC-32C and xxHash, tidwall's B-tree, `x/time/rate` | `resident` (126 lines) is ours: Pebble's cache takes only its internal values, and `go.mod` has no other. Pebble's tables as bases were not tried |

## What it costs
`TestCost` prints these (`go test ./internal/disk/shelf -run Cost -shelf.cost DIR`, and see its flags). It is the package alone, with batches as the committer makes them, a checkpoint after each 64 MiB, and buffered I/O.
**The machine was crowded,** with a load of 40 to 110 on its 32 cores, and we had three. Counts are sound, and times are good to about a third.

| On the disk, keys of 21 bytes | 16 B | 100 B | 1 KB | 1 MiB |
|---|---|---|---|---|
| Data; `MemoryBytes` | 256; 16 MiB | 1 GiB; 16 MiB | 1.5 GiB; 64 MiB | 1 GiB; 64 MiB |
| CPU for a write, with folds and checkpoints | 3.9 µs | 8.7 µs | **11.3 µs;** in two other runs 15.5 and 9.8 | 8.9 ms |
| Bytes written for each | 5.4 | 8.4 | 2.06 | 2.25 |
| Files ÷ data; at most | 0.76; 0.92 | 0.96; 1.04 | 1.45; 1.52 | 1.43; 1.53 |
| Heap ÷ data, all loaded; buffers | 3.0%; 0.2% | 1.0%; 0.2% | 0.85%; 0.4% | 0.01%; 0.6% |
| Reads for a get; for a scan of ten | 1; 1.8 | 1; 1.6 | 1; 5.2 | 1; 12.9 |
| Their CPU from the page cache, µs | 9; 23 | 14; 27 | 7; 35 | 628; 6,082 |
| And cold | 56; 128 | 81; 134 | 71; 326 | 1,443; 20,831 |
| A bare cold read of a block, just before | 81 | 156 | 76 | |
| CPU s/GB: a stream, warm; cold | 2.7; 3.9 | 1.2; 2.0 | 1.0; 2.7 | 0.8; 1.5 |
| Bases from a stream; a fold | 2.1; 4.3 | 2.1; 2.8 | 1.3; 3.2 | 2.5; 3.4 |

- **Beside the trial and Pebble,** in the next minutes and on the same cores, with 1.5 GB: 17.4 µs and 45.6 µs a write, which wrote 2.8 and 3.3. Both include the engine's overlay, and had memtables of 16 MB.
- **Small values** were short of memory and said so. Their wear follows the memory given. Sharing prefixes within blocks is why their files are smaller than their data.
- **A bulk load** of 1.25 GiB in random order ran at 202 MB/s and wrote 2.4. The brake took 1.7 s of its 6.6, and files never passed 1.08 times the data. Overwrites at full speed, 180 to 360 MB/s with 1 KB or more, took them to 1.8.
- **With nine writes in ten to a twentieth of the keys,** a write cost 7.3 µs and wrote 1.63, in `/dev/shm`. A shorter run gave 1.17, which we nearly believed: it had ended before the cold shelves were due.
- **`Weigh`** read 3% of the data, took 0.08 s/GB, and was within 0.02% under even overwrites. A test holds it to 5% under uneven ones.

| The start | Shelves | `Open` | The first get of a shelf | Heap ÷ data |
|---|---|---|---|---|
| 1.5 GiB on the disk, cold | 48 | 0.4 to 1.2 ms | 4 to 11 ms | 0.85% |
| 10 GiB in `/dev/shm` | 317 | 2.5 ms | 3.3 ms | 0.82% |
| As many shelves and files as 1.1 TB has, of 32 KB each, in `/dev/shm` | 34,493 | 0.43, 0.50 s | | 1.3 KB a shelf, beside lists and indexes |

So a start takes about 13 µs a shelf, and half a second for 1.1 TB. That is an extrapolation, and leaves out reading the description from Pebble. Loading all of 1.1 TB on demand would take two to six minutes of one thread, spread over the first reads.

**The roofline.** Just before that run of 1 KB, a plain file cost 0.97 CPU s/GB to write, 0.18 to delete, 0.14 to read warm and 1.20 cold, and a copy with a checksum 0.27.
A write of 1,045 bytes is written and deleted 2.06 times, read 1.5 times, and copied or summed about 3.5 times: **3.7 µs**, or 5.4 with cold reads. We are at three times the first.
A profile has 33% in calls on files, 13% in filling buffers, 12% in checksums (the first touch of what was read), 10% in Go's scheduler and 9% in merging runs. Direct I/O, in stage 5, is aimed at the first.
Bases from a stream are at their floor of 1.24 s/GB, a cold get at that of one read, a warm stream at twice its 0.6, and a fold at 1.1 to 1.6 times its 2.0.

## What went wrong
- **"The cost of a write does not depend on the data."** It does, through checkpoints. With 34,000 shelves, 64 MiB is two writes a shelf, and each shelf then pays for a spill, a list and an entry: about 20 µs, mostly, it seems, misses of the CPU's caches.
  A write cost 20 µs before any fold, and `Checkpoint` held writers for 0.7 to 1.3 s. With values of 100 bytes, two writes a shelf cost 13.9 µs each, and sixteen 6.7. At 10 GiB one run gave 17.8 µs and wrote 2.8, while trays were still all of one size.
  **This is not solved here:** see stage 4.
- **"Hollow shelves are enough for a queue."** Each pop read 1.1 MB of dead blocks, until a quarter of the shelf was deleted. A scan now suggests that its dead keys be cut off and folded alone: 58 KB a pop. That waits for the fold under way.
- **"Always clear the largest tray."** If cold shelves share a column, the largest is what was just copied forward, and is copied again for ever. Trays now count what was carried into them.
- **Keeping buffers across checkpoints,** to spare their 13%, gained nothing: 9.2, 9.3 and 8.7 µs before, and 9.2, 9.1 and 11.8 after, alternately in `/dev/shm`. It was taken out.
- **A faster checksum.** For 1 KB, Go's CRC-32C took 95 ns, XXH3 115 and klauspost's CRC 177. For 4 KB they took 227, 173 and 306.

## How it is tested
| Test | What it does |
|---|---|
| `model_test.go` | Seeded operations against a model, with others in the pauses of folds and between the halves of checkpoints, and an audit of the accounts after each. Once plain, once with a crash at every write, sync, creation, deletion and save, and once with failed and short I/O |
| `disk_test.go` | Its disk tears and garbles pages, loses names in any order, and forgets what a failed sync did not write. `pebble_test.go` crashes on Pebble's instead |
| `damage_test.go` | Four harms to every page of every file; missing and short files; forged descriptions. Then either the disk is mended and all keys must be back, or the reported spans are dropped |
| `run_test.go`, `chores_test.go` | Readers beside all else; the pace and the brake in virtual time; bounds on room, wear and memory, by counts |
| `format_test.go` | Kept files of each version; fuzzing of records and descriptions whose checksums are forged too |

`-shelf.times N` runs more seeds. One run of 3,120 seeds made 125,000 folds, 304,000 crashes and 241,000 failed calls, and passed.
The fuzzers ran 129,000, 289,000 and 963,000 inputs, and found nothing.

The random tests passed at their first run, which proved little. So 34 mistakes were planted, one at a time: syncs left out, files deleted early, folds that forget writes or revive drops, failed reads taken for the end, twins on one page, no brake.
**Five passed:** frozen data released before any checkpoint, a failed write-back ignored, a commit that missed one, a get that pinned nothing, and memory that brought no fold forward. `order_test.go` and a stricter test now catch those.
Of six more, in kept stages and trims, one passed: a trim that dropped its keys. It has a test too.
Nobody but its author has tried to break it, and it has never met a real power cut.

## What stages 3 to 5 needed
This is the list as stage 2 left it. [Shelves in a node](shelves-in-a-node.md) says what became of it.

**Stage 3: behind the engine's seam, with every fault test.**
1. An engine that passes the conformance suite, `tools/blockfault` and the fault tests unweakened. Its committer calls `Apply` and `Drop` with today's data keys, and waits for `Delay`. A stage's span is its whole space.
   `Freeze` is a `View` of everything. `ScanCached`, `GetCached` and `Warm` have nothing here: the row cache stays above, and must be told of writes as it is now.
2. Records, the marker and the mirror must be held back, and go into the batch that `Commit`'s callback flushes. Only then may `Durable` move. The description needs a section of space 0, and the mirror's protection: if it is lost, `Open` refuses, and no tool rebuilds it.
   A feed of changed keys would put its pages into that same batch. `KeepStages` takes only the stages' records, and one checkpoint of either kind is open at a time.
3. The scrub calls `View.Check`, through a file system that passes by the page cache. A `Spare` finding wants `Renew`. Any other, and any `ReadError`, names a span: set its replicas aside, and drop **the span itself** too, with no restart.
   An error that is not `ErrDamaged` needs `direct.Probe` to tell a bad sector from an outage.
4. Kept files for `recover` are hard links and a copy of the description. `Open` without `Run` changes nothing. A list of a view's files is still to be written.
5. Full disks. Writes are refused and nothing is lost, and `Drop` needs no room. **But room comes back only after a checkpoint, which must write** up to `BufferBytes` and its lists. So the reserve must cover that and one fold, and the file system
   must refuse folds first. A fold that lacks room is tried again each second, and none that would free more is chosen in its place.
6. `Options.Remove` wants `throttleddelete` unless told to hurry. Metrics and `status` want `Stats`, above all `ShortOfMemory`, `StuckBytes` and `FrozenBytes`.

**Stage 4: the gate.**
1. **Checkpoints must come no oftener than about 16 KB a shelf,** which is 512 MiB at 1.1 TB, so the Raft log must keep that much. The overlay must absorb the second for which one holds the committer.
   If either is too dear, append the buffers' new writes to one file at a checkpoint instead of spilling them, and read that back at the start. That is not built.
2. Conversion: freeze Pebble's data, `Adopt` it in spans of about 32 MB by its tables' bounds, and take a checkpoint before serving. `Release` excises a span. After a start, excise all but `FrozenSpans`, only if the marker says that the adoption was durable.
   Only a model has stood in for `Frozen`. An idle store converts at about 25 MB/s, which is twelve hours for 1.1 TB.
3. `MemoryBytes` is on Go's heap, so it needs Pebble's share of `--memory`, and room for the collector. Followers' lists are evicted first since nobody reads them, but they still count towards bringing folds forward.
4. A `Gate` at the cluster's version, `docs/internals/formats.md`, chaos with both layouts, the upgrade, and someone else's attempt to break it. Until a release writes it, version 1 of the format may still change.
5. Not measured: any figure within a node, 70,000 small ranges, data of a hundred times memory, slow disks, and the tails of latency.

**Stage 5: speed.** Direct I/O needs aligned buffers in `file.read` and `file.append`, through which all I/O goes but `gather`'s. Batched gets need `Get` divided at its one read. A scan of ten reads its five pieces one after another.
One goroutine folds, at 230 to 400 MB/s, which bounds a sustained load. Then `bytesPerCore` may rise from 50 to 100 MB/s.
