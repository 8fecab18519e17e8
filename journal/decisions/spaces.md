# Spaces, and writing behind

## Spaces

**Problem.** A snapshot has to replace whatever a node holds of a span, atomically and durably, many times a second.
With one key space that takes an excise. In the component measurements made before the design, twenty excises a second
starved flushes and stalled writes for 0.8 s, and an ingestion that overlaps the memtable either forces a flush or
returns before it is durable. A plain ingestion into an empty span disturbed nothing.

**Decision.** Make every span empty. Each snapshot gets a fresh space number, and every key starts with one:

    [space][data][user key]
    [space][records][range][name]

The parts of a split share their parent's space, so a split copies nothing. A snapshot's data and records are
contiguous and overlap nothing, so they go in by one ingestion, with no flush and no intent record: after a crash all
of it is there or none. Records sort last because they are written last. A drop is two range tombstones that cannot
reach a later owner of the same keys. The price is five bytes a key, and that a node's keys are not in one order.

**Numbers are never reused** while anything of the old space exists. There is no counter to persist: Pebble has no log
here, so just after Open everything is in tables, and the next space is one above the highest table bound, tombstones
included, or the highest space in the [journal of records](records.md).

## Writing behind

**Problem.** Pebble publishes writes in order, so a write waits for any ingestion before it, manifest sync included,
and for each new memtable. The protocol loop would have waited with it, dozens of times a second during moves.

**Decision.** `Write` only links a batch's data into a skip list (one writer, no lock) that reads consult first. Every
50 ms, or 4 MB, a goroutine commits that layer as one Pebble batch, in key order, leaving out what the layer overwrote.
`TestStalledIngestionHoldsUpNobody` blocks a manifest sync, and writes and reads meanwhile.

- A `Write` of 9 pairs and 18 records took 7.3 µs at p50 and 38 µs at p99 under `BenchmarkNodeLoad`: 0.27 µs an op. In
  the same run it let 45,000 writes of 1 KB a second become 26 MB/s of flushes, as 20,000 of them hit 1,000 keys.
- A hash map would index faster, but a scan would then have to wait for the queue. Scans are 2% of reads, so that wait
  would have been the read p99. Scans merge instead, and wait only when their own span is being dropped.
- A view seals the layer, and the committer takes a Pebble snapshot when it gets there. It reopens its iterator every
  second, since an iterator pins all memtables and files and a paced transfer may take minutes.
- Each Pebble batch carries the count of batches so far. `Durable` is that count as read from the files alone.

## What the fault tests found in Pebble 2.1.7

| Fault | Pebble | Here |
|---|---|---|
| A sync fails | Retries the flush | Fatal; `Durable` never advances again |
| A file of values cannot be finished, as on a full disk | Dereferences nil | The write waits for room; other errors are fatal |
| A bad block of values | An error, but its listener is not told | Every read reports it |
| A bad block of values, or a read error, while their file is rewritten | Panics | Damage, or fatal; the read never returns |
| A file of values is missing, or its footer is bad | Panics | Damage |
| A bad record in the middle of the manifest | Opens an older state, silently (read in its source) | Damage, if a good record follows |
| The manifest's last record is bad, or its end is cut off | Opens an older state, silently | Damage: a file beside it says how much was synced |
| A table is cut short | An error, but not one of corruption | Damage. Before, the node exited at every start; `drover chaos` found it |

That file is not itself synced, so just after a power loss, damage to the last record can still look like a torn write.

## Idle cost

With 4,375 ingested one-key replicas: Open and Load took 0.7 s, and the process then held 24 MB and used 0.3% of a core.
