# Records, and other costs of the memtable

**Problem.** On one machine the tail is bought with CPU ([cpu.md](../measurements/cpu.md)), and the skip list of a 128 MB memtable was
its largest single cost: 30% of a node under `peak`. Three things were paying for it needlessly.

**Method.** One 8-core VM, `drover bench grow --short --scale 0.2 --before 30s --profile`, built without cgo. The runs
were made in the order a, b, c, d, e, f. Shares are of all the nodes' samples before the moves.

| Build | Run | Committing | Size scans | Scans | Cores, before / during | Write p99 ms, before / during |
|---|---|---|---|---|---|---|
| `d57111d` | a | 6.3% | 2.3% | 2.3% | 4.61 / 5.43 | 5.2 / 15.6 |
| | e | 5.5% | 2.0% | 4.0% | 4.64 / 5.41 | 4.9 / 12.6 |
| A journal of records | b | 3.1% | 1.7% | 2.9% | 4.57 / 5.42 | 5.0 / 14.7 |
| And rests between size scans | c | 4.1% | 0.1% | 2.4% | 4.24 / 5.44 | 3.1 / 12.9 |
| And scans from the row cache | d | 3.2% | 0.1% | 2.3% | 4.47 / 5.32 | 3.6 / 11.0 |
| | f | 3.8% | 0.1% | 1.9% | 4.43 / 5.39 | 3.8 / 13.4 |

So about 4% less CPU in steady load. During the moves no difference stands out from the noise.

## A journal of records (`b30797b`)
Each write also puts a session's record and the range's progress, which only the next start reads. Now a layer's changes
of records, drops included, are one value (a page), or [a few if they are large](../bugs/floods-take-uncounted-memory.md), in the layer's Pebble batch, so they are as atomic with the data as
before. When the pages reach a sixteenth of a memtable, the last change of each record is written, and then one batch deletes them.

- There is no map of dirty records, only the pages' bytes. So Open just reads them back, and writes nothing; Load folds.
- A space may be named only in a page, so Open counts those too. A page that is missing before a later one, or malformed,
  is damage.
- `TestCrashKeepsAPrefix` fails if a fold ignores drops, if Open ignores the pages, or if a flush can hold the deletion of the pages without their records.
- **Cost:** pages that are flushed before they are folded. `BenchmarkNodeLoad` (2,000 ranges, one run each, started
  together) flushed 27.9 MB/s against 26.5; its committer took 7.6 s of CPU against 10.9.
- An older build does not know of pages, and must not open a directory that has them.

**A wrong guess:** that two thirds of the inserts were two thirds of the cost. Under `peak` (16,384 callers, six runs
each, alternately) committing fell only from 31% of a node to 26%. The nodes' CPU for each write was 30.1 to 37.4 µs
before, median 33.7, and 29.1 to 34.1 after, median 30.5; the rates overlap. Finding the last changes was itself 4.7% of
a node there, and 2.9% once it worked on offsets (`236d305`, in three of the six runs).

## Rests between size scans (`cf422bf`)
A range is due a scan when a quarter of it may have changed. The hot range always is, and its scan steps over every
version in the memtables. Now each scan that finds the size within a sixteenth of the last makes the leader rest four
times as long, from 0.25 s to 10 s. The rest ends early if the estimate grows by a sixteenth, or if the range would be
past its split size had every write been new. So no split comes later than it did; but a range that turns from
overwrites to inserts or deletes may report its old size for 10 s.

## Scans from the row cache (`f15ae79`)
A later write reaches the cache only by way of a commit, so a cached value is a scan's own for as long as the layer that
was open at its start is unsealed. Getting values fell from 0.8% of a node to 0.2% (runs c and d). Most of what is left of
a scan is seeking in each level, which varies between runs by as much as was saved.

## What did not help
`BenchmarkNodeLoad`, 1,500 ranges, 30 s, one run each, started together. Only constants differed, and none was committed.

| | Cores | Flushed + compacted, MB/s | `Write` p50, µs |
|---|---|---|---|
| As it is | 1.19 | 25.2 + 2.0 | 4.2 |
| Memtables of 32 MB | 1.39 | 29.1 + 7.9 | 4.1 |
| Layers of 200 ms or 16 MB | 1.13 | 26.5 + 0.6 | 8.2 |

Larger layers save a little in all, but double what the protocol loop pays, and the loop is the next limit.

**Fresh arenas** are not a steady cost: Pebble reuses its last memtable once they have reached full size. The machine's
page faults fell from 42,000 a second to 2,000 within 30 s of steady load, and rose to about 35,000 while new nodes filled.
