# Deleting a file stalls the log

**The problem.** With the CPU tamed, write p99 was 23 ms while read p99 was 6. With the data in memory (tmpfs) it was
7. The log's syncs looked innocent at p99 (5 ms), but p99.9 was 22 ms, and one slow sync holds up every write that
arrives during it. *Counting syncs hides what counting time shows.*

**Wrong guesses.** The file system's journal: this disk has none. The bandwidth of flushes and compactions: see below.
`O_DIRECT`: 13,455 syncs a second against 13,520, with much the same tail.

**The test.** Four writers, each writing 24 KB and syncing, for 2 s beside one other activity. One run each, in ms, on
ext4 mounted with `discard`, on a virtual disk:

| Beside | p99 | p99.9 | Longest | Time in syncs over 3 ms |
|---|---|---|---|---|
| Nothing | 1.03 | 1.34 | 2.8 | 0.0% |
| Writing new files, 190 MB/s | 0.94 | 1.29 | 4.3 | 0.2% |
| Deleting 4 MB files, about 200 MB/s | 1.69 | 2.26 | 4.0 | 0.0% |
| Deleting 32 MB files, the same | 0.73 | 7.49 | 13.4 | 5.0% |
| The same, truncated 1 MB at a time | 0.96 | 1.38 | 4.0 | 0.1% |

**Decision.** `internal/erode` unlinks a file and then shrinks it a megabyte at a time. Log segments and Pebble's tables
go through it. A file with another link is left whole: Pebble ingests a snapshot by linking it and removing the original.

In the next run the syncs' p99 was 1.4 ms and p99.9 2.9, and write p99 8.7 ms. The machine was also quieter by then, and
most of the files seen were under 17 MB, so not all of that is this change's.

## The log was the one deleting
Later, a trace of the block device under `grow` still showed it standing still for over 1.5 ms at a time during 2% of the
time before the moves and 5% during them, mostly beside discards. Those came to 92 MB/s, and the synchronous writes were
about as much above what the log needed.

The log frees segments in bursts, when storage flushes, and kept only five of them as spares. It deleted the rest, and a
moment later filled new files with zeros. Its test of recycling freed one segment at a time, and so passed. It now keeps
spares up to a quarter of its limit (`53391dc`): discards fell to 11 MB/s, and synchronous writes from 287 to 205 MB/s (the
second run had a third of the data). Eroding had treated the symptom. We should have asked why a log that recycles deleted anything.
