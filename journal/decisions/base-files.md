# Base files, and other ways to write a moved byte once

## The problem
Pebble 2.1 ingests only tables that have their values inside. So a receiver writes its data twice: once as it arrives, and again when the first compaction separates the values.
That compaction is [over half of what a moved GB costs](cheap-snapshots.md).

## The designs
| Design | A move |
|---|---|
| **Ingested** (kept) | Builds tables, and has them separated later |
| Flushed | Sends the pairs through the memtable, whose flush separates them at once |
| Base files | Copies the range's one immutable file as it lies, and ingests only the writes since. Pebble holds only those, until a *fold* merges them into a new base |

Commit `83a0e809` has package `basetrial`, which was removed afterwards. It has the last two over the real engine, and checks every get. It has no scans, splits, recovery from a crash or salvage.

## Measurements
`BenchmarkDesigns`, on four cores of a shared VM, with files in memory, 64 MiB for Pebble and no row cache. Eight ranges of 32,000 keys were overwritten 2.7 times at random, and each was folded once in 0.9 times.
A move is both ends without the network. "Compaction" pushes everything to the lowest level, after a few writes. CPU is in seconds for a GB. The first two designs store alike, so their steady figures show the noise.

| Values of 1 KB | Ingested | Flushed | Base files |
|---|---|---|---|
| Move; compaction | 4.4; 5.8 | 7.9; 1.2 | 3.1; 1.7 |
| **A moved GB** | **10.2** | **9.1** | **4.8** |
| Bytes that the receiver writes for each | 2.06 | 1.05 | 1.63 |
| Steady writes: CPU; bytes written for each | 16.8; 2.1 | 13.9; 2.0 | 14.2; 2.4 |
| Files ÷ data, while overwritten at full speed | 2.1 | 2.1 | 1.7 |
| A get, µs: aged; just arrived; compacted | 13.1; 11.9; 9.1 | 16.8; 11.5; 11.0 | 8.3; 11.4; 8.9 |

| Values of 100 bytes | Ingested | Flushed | Base files |
|---|---|---|---|
| Move; compaction | 9.5; 12.1 | 31.5; 10.1 | 5.3; 3.9 |
| **A moved GB** | **21.7** | **41.7** | **9.2** |
| Bytes that the receiver writes for each | 1.93 | 2.89 | 1.60 |
| Steady writes: CPU; bytes written for each | 34.9; 1.7 | 35.9; 1.9 | 34.0; 2.4 |
| Files ÷ data | 1.1 | 1.8 | 1.7 |
| A get, µs: aged; just arrived; compacted | 5.1; 5.1; 5.3 | 11.3; 5.4; 5.9 | 9.0; 6.8; 6.0 |

The stores are small: 260 and 31 MB. Small values are never separated, so their compaction is one that steady writes would cause on any node.

## Decision
**Base files win the trial, and are not in the product.** They halve a moved GB, and cost gets and steady writes no CPU that these runs can show. But:

- They do not write the data once. An average range has later writes of a third of its size, which are sent besides the base, and written twice. So they reach 4.8 s/GB, and not the 2.5 that we hoped for.
- Every reader and every guard of the data would have to learn of a second kind of file: scans in both directions, the key index, backups, splits and merges, the scrub, salvage, recovery, and the room on a full disk.
  A mistake in any of them loses data, and we could not have built and checked them all for this release.
- In the main job on cloud machines, sending snapshots took 2 to 4% of the old nodes' CPU. The receivers, which would gain most, had cores to spare.

They are the next step for a release that cares about ranges of 256 MB, or about small values.

**Flushing** does write once, but gains a tenth of the CPU for large values and doubles it for small ones. A snapshot would also be durable only at the next flush, and would push the clients' writes out in many more, smaller files.

## Larger blocks
We guessed that the compaction's cost was Pebble's handing of each block to another goroutine. That was wrong: most of it is reading, summing, copying and writing the bytes.
`BenchmarkMoveAnAgedRange`, twice each, in CPU seconds for a GB. About 0.5 of each compaction's figure is the runtime giving back the benchmark's own heap.

| Staged blocks; those of the lowest level, KiB | Receiver | Compaction |
|---|---|---|
| 4; 2 | 2.6, 2.4 | 5.5, 5.2 |
| **16; 2** | 1.8, 1.6 | 5.0, 4.8 |
| 16; 4 | 1.8, 1.8 | 4.7, 4.1 |
| 16; 8 | 1.8, 1.8 | 4.5, 4.4 |
| 32; 16 | 1.5, 1.8 | 4.5, 5.0 |

A get that misses reads a whole block. So a store stages blocks of 16 KiB only if its leaders' rows fit in memory, and the lowest level stays as it is.

Real nodes on four cores, with files in memory, moved about 0.55 GB in ranges of 60 to 90 MB, beside 1,500 writes a second. In one run each, the streams at both ends took 7.1 s/GB at `a6d7991e`, and 5.2 at `254cb3a7`.
Fresh pages took 2.8 and 1.7 more, and the first compaction comes on top. Both moved about 75 MB/s. So **a moved GB is about 11 CPU seconds by that sum, and 160 MB/s was not shown again.**
