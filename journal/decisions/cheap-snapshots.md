# What a moved byte costs

## The problem
A GB of an aged range with values of 1 KB cost about 20 CPU seconds to move: 9 to 13 at the sender, 4 at the receiver, and 5 more when the receiver first compacted it.
Sending whole files with a checksum at the far end costs 1. The sender's share was enough to double other ranges' write p99 at 80 MB/s.

Half of the sender's time went to fetching values one block at a time, mostly to allocating and filling Pebble's block cache, where they pushed out the clients' keys. A fifth went to finding each key a second time.
At the receiver each value got a block of its own, and Pebble hands every block to another goroutine.

## The options
| Option | Sender, s/GB | Why, or why not |
|---|---|---|
| As it was | 8.7 | |
| Patch Pebble, for an iterator that reads extents and a writer without a goroutine | 1.6, in an earlier trial on another store | A fork |
| **Take handles from Pebble's iterator, and read the files of values ourselves** | 1.1 to 1.9 | Kept. It uses Pebble's public packages, but knows the layout of two kinds of block, as the scrub already did of one |
| Give `blob.ValueFetcher` a reader of our own | Not built | Its interfaces name Pebble's internal types, and it would still copy each block |
| Stage tables in Pebble's older row format, whose writer has no goroutine | Not built | The scrub of 0.2.0 cannot read their index, so a node could not go back |
| An immutable base file for each range | About 1, and 1 at the receiver, in an earlier trial | [Tried, and not kept](base-files.md) |

## The design
A view gathers 8 MiB of keys with one iterator, and notes where each value is. It then opens each file of values in turn, reads extents of up to 128 KiB, checks the sum of each block that it uses, and copies the values into place.
The iterator stays open until then, since that keeps the files from being deleted. A bad block is reported as damage, with the name of its file, which Pebble's own error lacks.

- **One goroutine fills a window,** until a read has waited for the disk. Eight at once, on data that is in memory, would take every core of a small node for a moment.
- **Small ranges take the same path.** Values in the row cache need no file, and such a window ends at 256 KiB. That deleted the view's second path, with its two limits.
- **Staged tables of large values have blocks of 4 KiB.** Those of small values keep 2.

## Measurements
CPU seconds for a GB, on a shared VM of which four cores were used. Each is one run, and like runs differed by a quarter. This is `BenchmarkMoveAnAgedRange`, with files in memory:

| Build | Sender | Receiver | Its first compaction | Sum |
|---|---|---|---|---|
| `d2d8ada0` | 8.7 | 3.9 | 6.4 | 19.0 |
| **Extents, and blocks of 4 KiB** | 1.1 | 2.1 | 5.4 | 8.5 |
| Blocks of 8 KiB | 1.9 | 2.0 | 6.8 | 10.7 |
| Blocks of 16 KiB | 1.3 | 1.5 | 6.4 | 9.2 |

The sender's code is the same in the last three rows, so its column shows the noise. Larger blocks make each get that misses dearer, and gained nothing that could be seen.

Real nodes, all on those four cores, moved six ranges of 256 MB that had been overwritten once, unpaced and with no clients:

| Build | Senders | Receiver | MB/s |
|---|---|---|---|
| `d2d8ada0`, twice | 12.4, 11.3 | 6.7, 6.4 | 156, 165 |
| Extents, and blocks of 8 KiB | 3.1 | 4.8 | 357 |

Over half of that receiver's profile was the kernel giving the row cache and the heap their first pages. A node pays that once, for its first GB, and these runs moved only 1.5.

## What went wrong
The first version gave all staged tables the larger blocks. `TestTheMirrorHasTheRecordsOfASnapshot` failed: one bad block then costs twice as many small values. Such tables are never rewritten to separate their values, so gets would have paid for good.

## What is left
The first compaction is now over half of the cost, since Pebble 2.1 cannot ingest files of values. See [base-files.md](base-files.md).

## A leader's rows
A leader takes most values from its row cache. On cloud machines that was 47% of a sender's CPU, and two thirds of it was waiting for a row's bucket and header, one key after another.
A view now notes 16 keys, and prefetches their rows together, as clients' reads do. `BenchmarkSendALeadersRanges` went from 0.88, 1.01 and 1.02 CPU seconds a GB to 0.70, 0.67 and 0.75, in turns on a crowded machine.

One row that is missing makes the window as large as a range of 2.6 MB, and those machines took about 8 ms to gather that without a pause. It now [shares its core](staying-awake.md), as the committer does. That was not measured alone.
