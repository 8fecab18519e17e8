# The Raft log

## The problem
Every write is logged on three nodes before it is acknowledged, for tens of thousands of groups, on a disk that gives a
few thousand syncs a second to one writer. All groups must share one sync, and what the loop does for an entry must be
small. A Pebble set had been measured at 13-33 µs, about as much as Raft itself takes for a write, so the log is our own.
The other side was built later, and lost: see below.

## What it is
One stream of frames, a frame per sync, in a chain of segment files. Memory holds 24 bytes per entry.

- **Every record repeats its group's state** and the index and term that its entries follow. Replay can start at any
  segment, so truncation writes nothing, and an idle group or a tombstone is carried forward by one record of some 15 bytes.
- **The last frame of a segment names the next file.** With numbered files, recycling needs a rename and a directory sync
  on the path of some write. With a chain it needs neither.
- **A frame is never split** across segments, so a batch is always one sync.
- **Recycled files are not zeroed again.** A frame's header holds its position in the stream under a salted checksum.
- **A mark file**, written after each sync but not synced, says how far the log reaches. Without it, a damaged last batch
  or a missing last file looks just like a crash. It survives kill -9. After a power loss it may be old; then any later
  header proves damage, and only damage that leaves none is taken for a torn tail.
- **Spares follow traffic.** A log appends to a plain file until it has written 64 KiB, and then prepares spares of 1 to
  16 MiB. If none is ready it appends again rather than wait.
- **Reclaim truncates only what lies in the oldest segment**, so a follower can catch up from anything still on disk.

## Measured
`go test -bench . ./internal/raftlog`, one run each, on a shared 32-core VM with ext4. Eight 1 kB entries to a sync:

| Segments | Sync p50 | Sync p99 | On the loop, per entry | Longest Reclaim |
|---|---|---|---|---|
| Prepared and recycled | 139 µs | 378 µs | 0.84 µs | 137 µs |
| Plain append | 211 µs | 560 µs | 0.75 µs | 135 µs |

Opening 2 GB (2 million entries, 70,000 groups, from the page cache) takes 2.7-2.9 s, against an aim of 2 s. Reading,
checksums and finding the group take about a quarter each. At the ordinary retention of 128 MiB it does not matter.

## Against a second Pebble
`e0ce10c` (`DROVER_LOG=pebble`; removed in `a5c358b`) keeps the same index, cache and work on the loop, and turns each frame
into one synced Pebble batch off the loop. It was given every advantage that we knew: one Set an entry, with the group's state
inside it; memtables of 256 MB, beyond `--memory`; no compression; point deletes for short truncations. Unlike our tables',
its files were not deleted gradually, which is part of its tail. It was tested for reopening, not for crashes.

Steady load of 9,000 writes and 35,000 reads a second on 3 nodes and 2,000 ranges, 45 s, once each on three VMs of 8 cores:

| | Write p50, ms | Write p99, ms | Cores, all nodes |
|---|---|---|---|
| Segments | 1.57, 1.18, 1.70 | 5.0, 3.4, 5.9 | 4.0, 3.9, 4.1 |
| Pebble | 2.75, 2.06, 2.53 | 12.5, 7.2, 10.1 | 4.0, 4.0, 4.2 |

At `grow`'s full rate, one run each, the disk took 228-259 MB/s with segments and 398-559 with Pebble, and discarded 5 against
160-207. Write p99 was 43 ms (on a host that took 3 to 5 cores) against 77 (on a quiet one).

**Segments stay.** Our reason for them was CPU, and that was a wrong guess: the totals are the same. They win because every
entry is written once, and no file is deleted.

## Traps
- Two torn writes at one place can add up to the first, after a restart has declared it lost: the same entry is sent again
  and supplies the missing sectors. Open therefore erases the torn header.
- If carried-forward records count towards the retention, a log whose groups alone exceed it rewrites itself for ever.
- After kill -9 the last frame may be only in the page cache. Open writes and syncs it again.

The model test cuts the power before every file operation, those of recovery included. Ten deliberate faults (five omitted
syncs, early reuse of a file, an omitted carry-forward, a wrong replay rule and the first two traps) each failed a test.
