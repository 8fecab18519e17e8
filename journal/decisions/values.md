# Values: beside their keys, or separated

**Problem.** Values average 1 KB, do not compress and are overwritten at random, and in the grow run ten nodes share
one disk. Every byte that compaction rewrites competes with the syncs of ten Raft logs.

**Method.** `BenchmarkNodeLoad` in `internal/storage` is one node's share of that run: 2.5 GB in 4,375 ranges, 25,000
uniform and 20,000 hot writes a second with two records each, 30,400 uniform gets and 600 scans, 1 GiB of memory, no cgo.

    go test ./internal/storage -run - -bench NodeLoad -benchtime 1x -load.ranges 4375 -load.for 60s

One run each, started together on a machine that had other work. Commit `bc5800a` has both layouts (`-load.inline`).

| Layout | Flushed + compacted, MB/s | Cores | Get p50 / p99, µs | Scan of 10 p50 / p99, µs | Random preload |
|---|---|---|---|---|---|
| Inline | 26 + 143 | 3.2 | 39 / 158 | 181 / 530 | about 195 s |
| Separated from 256 B | 26 + about 36 | 2.9 | 46 / 185 | 251 / 745 | about 20 s |

That commit reports 61 for the 36: Pebble counts flushed values as compacted too, which was found afterwards.

**Decision.** Separate. Reads cost 18-40% more, but the disk takes little more than a third of the writes, and write
latency is what we are judged by. `Measure` also gets lengths without fetching values. Inline was removed in `c4aeec5`.

## Other settings

- **How many files of values a table may refer to.** With no practical limit, compaction wrote about 2 MB/s in the first
  minute, against 30 with a limit of 32. But a snapshot reads a range from all of those files, so the limit is 100. Over
  200 s, with garbage being collected, that gave 26 MB/s flushed, 11 compacted, and 5.4 GB on disk.
- **Memtables** are an eighth of the memory, up to 128 MiB.
- **Deleting files** at 64 MB/s was a wrong guess: the inline run ended with 15.5 GB on disk. It is now 128 MB/s, and
  faster when obsolete files pile up.
- **No compression.** It was not measured; the workload cannot gain from it. Compressible values pay in disk space.
- A longer linger of the write-behind queue (200 ms against 50) did not change what was flushed.

## What is still dear

Gets take half of all CPU. In the profile no one thing stands out: fetching the value is 39% of a get, searching the
tables 40%, and the memtable 13%. Uniform reads over 2.5 GB miss the block cache more often than skewed ones would.
Cold reads of a large range whose values are spread over many files have not been measured.
