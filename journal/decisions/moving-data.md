# Moving data: tables, batches, or files

A snapshot of any size is rebuilt into tables by its receiver and ingested into [a fresh space](spaces.md). At 0.6 MB a
range, that is a file, two syncs and a manifest record for every move, so we suspected it of the latency during `grow`.

## Batches
`11da62c` (`DROVER_STAGE=batch`; removed in `e91cd2a`) writes a snapshot of up to 4 MB as one ordinary
batch. Storage has no log, so it is durable only after a flush, which all that are waiting share. Larger ones still became
tables: they would need several batches, and a record of intent to clean up after a crash.

A small `grow` (3 to 5 nodes, 2,000 ranges, 1.1 GiB, 9,000 writes and 35,000 reads a second), once each on three VMs of 8 cores:

| | Write p99 before, ms | During | Until even, s | Flushed, MB/s | Most compacted in 10 s, MB/s |
|---|---|---|---|---|---|
| Ingested | 8.0, 4.4, 5.6 | 15.2, 10.8, 14.4 | 73, 72, 80 | 10 to 19 | 27, 21, 23 |
| Batches | 7.0, 3.5, 6.9 | 14.1, 9.5, 16.4 | 109, 113, 114 | about 30 | 92, 90, 91 |
| Ingested, without filling the row cache | 2.9, 3.8, 5.0 | 14.7, 8.6, 13.9 | 78, 58, 75 | 10 to 19 | 24, 4, 22 |

At full size, on a host too busy for latencies to mean anything, batches made 2,279 moves in 45 s and ingestion 10,500 in 80.

**Decision.** Ingest. Batches gave the same latency at two thirds of the speed. Eight slots wait for a flush that comes twice
a second; more slots would lift that limit, but not the forced flushes and the compaction that follows them. Not filling
the row cache made no difference that these runs could show, so it stays.

## Shipping the files that exist
Not built. The tables of a node are shared by its ranges: a range of 0.6 MB is a slice of a table in each level, and its
values lie in up to 100 files of [separated values](values.md), between those of other ranges. Sending those files would send
many times the range. Their keys also carry the sender's space and sequence numbers, and Pebble 2.1 does not ingest tables
that refer to files of values. It would take a store for each range, and so a memtable for each of thousands.

## Where the time of a move goes
Profiles of such a small run, over 15 s in which about 1 GB moved:

| Receiving: 11.4 CPU-s | | Sending: 8.4 CPU-s | |
|---|---|---|---|
| Filling the row cache | 4.6 | Allocating the block cache's new blocks | 3.8 |
| Writing the table to the page cache | 3.6 | The rest of fetching values | 2.2 |
| Ingesting, with its syncs | 1.8 | Walking keys, and the network | 2.4 |

The three largest are all first writes to fresh memory, which is dear in these VMs; we did not count the faults themselves.
Ingestion is under a tenth of the whole, so putting several snapshots in one table was not built.

## Where the latency of `grow` comes from
- **More nodes on one machine.** The nodes take 16.4 to 17.3 cores before, 18.8 to 20.5 during, and 18.2 to 19.0 afterwards
  with nothing moving. The load generator's own lag at p99 goes from about 2 ms to 3 or 4 and stays there. In the small runs
  write p99 afterwards was up to 5 times that before, with no move running. No pace can remove this.
- **The pace.** With `move-rate` at 10 MiB the typical second's write p99 went from 10 to 14 ms; left to itself, from 10 to 13-19.
  See [learned-pace.md](learned-pace.md).
- **Syncs of over 13 ms:** usually 0 to 6 in 15 s of steady load, and up to 149 when the rate and compaction are highest.
- **Not the collector:** seconds with a collection on some node had a median p99 about 1 ms above the others, before and during.
