# When a read or a write fails

**The problem.** One failed read could delete other ranges' keys, and nothing reported it. To ingest a snapshot whose space lies inside
an existing table, Pebble 2.1.7 cuts that table in two (`IngestSplit`). It finds each half's bounds with a seek, and takes a seek that
fails for the end of the table. The half is then left out of the manifest. `TestAFailedReadDuringAnIngestionLosesNoKey` tries 40 sizes
and 6 reads: in one of those 240 cases a replica lost all its 526 keys, also after a restart.

An audit that failed each operation in turn had found smaller faults too. The cause of all was the same: nobody had decided what a
failed operation *means*, so each caller inside Pebble decided for itself.

## The rules
They are applied in the file system that Pebble is given (`readfs.go`, `fs.go`), where every operation passes.

| What fails | What happens | Why |
|---|---|---|
| A read, an open, a stat or a listing | It is tried again after 1, 10 and 100 ms | A passing error then costs nothing, and Pebble never sees it |
| The same, still, with `EIO`, `EBADMSG` or `ENODATA`; or a table ends early | That file is damaged, exactly as for a bad checksum | The bytes are gone either way, and one cure serves both |
| A read, still, with any other error | The DB stops, undamaged | Pebble may have overlooked the error |
| An open or a create, for lack of descriptors, memory or space | The caller gets the error, and background work is tried again | It says nothing about the files, and may pass |
| A write or a sync (but a write of a table waits out a full disk) | The DB stops, undamaged | The kernel may have dropped the data. What was synced before is sound |
| A close | Nothing | Nothing counts on bytes that were not synced |
| Anything that stops the DB | No further edit is written to the manifest | The edit might rest on the failed read |

All damage goes through one method, `reportDamage`, before any caller hears of it. So a leader that cannot read a file stops, and another
replica leads. Before, it offered the same snapshot for ever.

An outage of the whole disk that lasts over 111 ms looks like a bad sector, and is reported as one. Longer retries would hold up a
read's caller for that long, and no bound would be right for every disk.

## The cut: three designs
1. **Keep the cut, and write no manifest edit after a failed read** (`0e4164e`). No key is lost. But the cut has a second fault: a rewrite of
   a blob file keeps every value that the *uncut* table refers to. Once one half is dropped, the rewrite frees nothing and is due again,
   so an idle store rewrites the same values for ever. `TestAnIdleStoreStopsRewritingAfterAnIngestion` fails on this commit.
2. **Never cut** (`5da3362`). That ends both faults. A snapshot that finds a table across its space enters a higher level, and is compacted down.
3. **Never cut, and leave a gap** (`79b521d`, kept). Storage knows which spaces are still being filled, and has flushes and compactions end
   their tables there (`SpanPolicyFunc`). No table then lies across a snapshot, and there is nothing to cut.

The rule about the manifest stays, as we cannot show that the cut is the only place where Pebble overlooks an error.

*We expected the second design to be dear.* A benchmark made before Drover existed, which ingested into random gaps between live ranges, wrote
282 MB/s without the cut and 50 with it. But Drover numbers its spaces in order, so a snapshot nearly always lands past the end of every table.
Only one that later snapshots have overtaken, for long enough that *their* writes reached the lowest level, finds a table in its way.

All runs below were on a shared machine with a load of 14 to 58 on 32 cores. Bytes can be compared; latency cannot.

**A growth.** `drover bench grow --scale 0.1 --nodes 3 --to 5 --before 10s --hold 10s -- --memory 512MiB`, the builds in turn, three seeds.
The figures are sums over the two new nodes, which ingested 612 to 614 MB in every run. No request failed.

| | Cut | No cut | Gaps |
|---|---|---|---|
| Flushed, MB | 46, 54, 55 | 40, 55, 55 | 54, 55, 33 |
| Compacted, MB | 0, 3, 3 | 3, 2, 3 | 3, 2, 0 |
| Most sublevels of L0 | 3, 4, 3 | 4, 4, 3 | 3, 4, 3 |
| CPU, s | 38, 41, 43 | 40, 43, 39 | 41, 41, 39 |
| Until even, s | 8.5, 9.1, 9.3 | 8.1, 9.7, 8.3 | 9.1, 10.0, 8.1 |
| Write p99 during the moves, ms | 142, 1.7, 4.2 | 3.6, 2.6, 1.8 | 2.3, 12.8, 5.0 |

Nothing tells the three apart. A harder growth (90 ranges, 15,000 writes a second, moves held to 10 MiB/s, 256 MiB of memory) overloaded the
busy machine, with write p99 from 10 ms to 4 s, and was given up after five runs. The new nodes compacted 496 and 482 MB with the cut, 518 and 492
without, and 905 with gaps, in a run that lasted longest and flushed 748 MB to the others' 507 to 544. That last figure is not explained further.

**Storage alone,** driven by count and not by time, so that the machine's load does not matter: 300 snapshots of 2.6 MB arrive in a new store with
16 MB memtables, and 1.3 MB of overwrites follow the start of each. A snapshot ends after a random number of later ones have begun. Each cell has one figure for each seed.

| Compacted, MB, when overtaken by up to | Cut | No cut | Gaps |
|---|---|---|---|
| 4 others | 106, 102, 100 | 115, 102, 100 | 108, 102, 100 |
| 32 others | 95, 93, 98 | 95, 93, 98 | 95, 105, 98 |
| 200 others | 92, 101 | **608, 780** | 75, 76 |

In the last row, without cut or gaps, 66 and 92 snapshots entered L0, which reached 8 and 9 sublevels against 4, and the run took 5.9 and 6.3 s of CPU against 4.1 to 4.5.
That is a slow sender beside fast ones, or a large range among small ones. The gaps cost 40 lines, and make that case as cheap as the cut did.

## The smaller faults
| Fault | What happened | Now |
|---|---|---|
| A rewrite of a blob file fails | Pebble told no listener for errors, began again at once, and leaked a file and a goroutine each time | The DB stops. Only a failure to create the output, which leaks nothing, is tried again |
| A power cut during a start | Pebble names a new manifest before it has synced the directory. The marker could survive alone, and the store retired | The directory is synced first |
| A sync of the directory fails | Pebble panicked | The DB stops, and the call does not return to Pebble |
| Closing a blob file fails | Pebble dereferenced nil | The error is dropped |
| `fstat` of a staged table fails | Pebble leaked its descriptor. The sweep below found this one | It is done as part of the open |
| `statfs` fails | Pebble reported it like a failed compaction, and the DB stopped. On a dead disk that could hide the damage, which failed the sweep now and then | The error is hidden, and Pebble uses its last figure |
| `sightings.json` cannot be read | The node began with none, overwrote the file, and would admit a peer's old disk | The node does not start. Only a bad checksum makes it begin afresh |

`identity.json`, `roster.json` and the listing of the store's directories already told an error from absence.

A failed write or sync of `sightings.json` does not stop the node, although the guarantees once said that every one does. We corrected the page and not the code.
A failed sync is dangerous where a later one can succeed without the lost pages, and here each save writes a whole new file and renames it. Nothing is acknowledged on
the strength of that file, and a node that stopped would be no witness at all. The node warns, and tries again every second (`TestAFailedSaveOfSightingsIsTriedAgain`).

## The sweep
`TestFailedIO` runs 13 kinds of work, from opening to ingesting, against 9 kinds of failure: once, at one place for good, or everywhere for good.
It fails the first operation, then in a fresh copy the second, and so on; a failed read or write is half done. Each call must give an error or
the answer of `memengine`. Then three restarts, with none, half and all of the unsynced data, must find every durable batch. It also holds the errors to
the table above, bounds the retries, and requires a DB that has not stopped to carry on and to close every file.

One shape of data takes 2,100 to 3,800 trials, about 25 s of CPU and 1.6 GB of memory. `go test` runs a fifth of one shape, and `.ci/run` all of twelve.
Run against the code from before the smaller faults were fixed, it ends in the two panics above.

*Not covered:* two different faults at once, and real file systems. A DB that has stopped inside Pebble cannot be closed, so the node starts again in a fresh process.

## A restart on a disk that fails some reads
`drover chaos --seed 3001 --for 10m` found a node that started while its disk failed 19% of all reads, when another node was paused. Its ranges were silent for up to 7.1 s, and the node logged that its event
loop did not answer. We found the cause by reading. After a restart the loop reads back the entries that storage has yet to apply, and it paused for 10 ms after each failed read. It now pauses only after three
failures in a row (`TestADiskThatFailsAFifthOfItsReadsSeldomCausesAPause`). A disk that fails most of them [needed more tries](../bugs/failing-reads-stop-the-loop.md).
