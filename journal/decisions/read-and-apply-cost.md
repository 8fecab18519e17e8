# What reads and applied writes cost in storage

**The problem.** Once a node [works in rounds](rounds.md), what is left of a request is mostly the work itself. At `054a3ef` a read took
12.7 µs, and Pebble and the caches in front of it 13 of a request's 54. Three things were wrong besides the total:

- `Engine.Write` runs on the event loop, and inserted each key into a skip list.
- A Get that missed the row cache waited for the disk on its connection's goroutine. Only after several slow ones did a score move
  Gets to a pool, so a cold read held up the requests behind it.
- A node that took over a range it had followed missed the cache once for each key.

**Method.** `drover bench grow --short --nodes 3 --to 4 --scale 0.15` with profiles, and `BenchmarkNodeLoad`, which is one node's share of
`grow` on storage alone. The machine was very busy (a load average of 24 to 48 on 32 cores), so a miss in the processor's cache cost up to
0.8 µs, and latency meant nothing. Each figure is from one run unless it says otherwise.

## The budget
This is `perf` over 15 s of steady load, beginning 10 s after the preload, in µs for each request of any kind. The load average was 24
for the first column and 41 for the second.

| | Before (`90ac3f7`) | After (`0279334`) |
|---|---|---|
| Serving reads, on connections and in the pool | 7.0 | 3.6 |
| Of that, in the pool | 1.9 | 0.2 |
| `Engine.Write`, on the loop | 0.8 | 0.5 |
| The committer | 2.8 | 2.4 |
| Flushes and compactions | 3.7 | 4.5 |
| Size scans, and warming the caches | 0.1 | 0.4 |
| **Total** | **14.4** | **11.4** |

**Reads were halved, but the whole was not.** What remains is Pebble's write path, which nothing here changed. Compactions come in
waves, and this window held one; Go's profiler put flushes and compactions at 0.7 and 1.0 µs in two other runs. That profiler also gave 1.6 and 6.0 µs
for the reads of two nearly equal builds, so the table is from `perf`.

`BenchmarkNodeLoad`, with the builds of `65d98bf` and `0279334` started together (1,400 ranges, 10 snapshots a second, 30 s):

| | Before | After |
|---|---|---|
| Get, p50; p99, µs | 1.97; 6.6 | 1.07; 2.9 |
| Scan of 10, p50; p99, µs | 83; 260 | 26; 343 |
| `Write` of one pair and two records, p50, µs | 0.65 | 0.42 |
| `Write` of ten, p50, µs | 5.8 | 3.3 |
| Reading snapshots, CPU seconds | 2.1 | 1.1 |
| The committer, CPU seconds, with the preload | 10.0 | 8.6 |
| Cores, the benchmark's own included | 0.60 | 0.50 |

A scan's p99 rose, probably because a scan that goes to Pebble now also lists keys for those that follow.

## What was built
**Reads that cannot wait** (`3af1f74`, `29f776a`). `GetCached` and `ScanCached` answer from memory or say that they do not know. A connection's goroutine
calls only those, and everything else goes to the pool at once. That replaced the score and its six constants. One reading of the lease clock
and one entry in the histograms serve all the reads that arrived together; `leaseFor` says why an old reading is safe. A lease is one object, and a flat table
finds it.

**A hash table for the overlay** (`3af1f74`). `Write` links each key into a bucket, and encodes records straight into the journal's page, so its caller can reuse one
batch. Scans and the committer sort on their own goroutines. A larger layer then costs the loop nothing, so layers last 200 ms and not 50 (`ee1c3b7`):
the committer took 9.4 s of CPU against 11.8, as the memtable takes a denser run of keys with fewer misses.

**An index of keys** (`4b29434`). After those steps the profile of reads was still mostly Pebble. Scans are 2% of the reads, but took 180 µs each in that run, and Gets of missing keys
were most of the rest. Each also woke a worker and cost a send. A row cache can answer neither, so a second cache lists all the keys in some spans, in pages of 8 KB. With it the pool's share
of a node's CPU fell from 7.6% to 0.2%. It costs the committer a lookup for each write, about 0.5 µs a request.

**Warming in order** (`d652c8f`). In one run the machine stalled during the preload, and nodes suspected each other. Gets that went to Pebble then took 12% of the nodes' CPU, against 2% in
the run before, most likely because leaders had moved to nodes that had only followed. So a leader's first miss now has the whole range read into the caches in the background, while the row
cache has room. We did not time a failover with and without it. Caching what a node follows was rejected unbuilt: a node of `grow` holds 2.5 GB and has 1.5 GB of cache, so that would displace what it leads.

**Snapshots from the row cache** (`29f776a`). Each row says which layer last changed it, so a frozen view can tell whether the row is the one that it needs. The sender's CPU fell from 2.9 s to between 1.4 and 1.7 s for
984 moves. A comparison of replicas still reads the disk, since that is what it is for.

**Fewer waits for memory.** A Get from memory is five cache misses, each of which depends on the one before.
- Huge pages for the row cache: 0.81 µs a lookup against 1.07, the medians of five alternate runs. [An earlier attempt](../measurements/cpu.md) failed because the first touch of a huge page
  came under a shard's lock. Now a goroutine that holds no lock touches each page ahead of the ring.
- Prefetching a batch's leases, buckets and rows (`2a77f82`): 3.2 µs a read against 4.1, with one build that did it for a random half of the batches, at 30,000 reads a second on each node.

## What gained little or nothing
- **Looking at every write of the open layer in each scan,** which is the simplest way to do without a skip list, took two thirds of a scan from memory. Keeping the layer in order a little at a time (`a6c4139`)
  was expected to remove that. With layers of 50 ms it gained nothing (about 1.4 s either way, the committer's sort included), since the nodes that it sorts were written on another core. With layers of 200 ms it took 1.9 s against 2.6.
  It stays, as it also bounds what a scan pays when scans are many.
- **Layers of up to 8 MB** took the committer from 11.0 s to 7.4. We kept 4 MB, so that one commit holds a core no longer than it did.
- **The histograms** were under 0.5% of a node before we replaced them.
- **A single copy of the value,** straight into the connection's buffer, was not built. All of `Call.Answer` is 0.6 µs a read, and the first copy's cost is the miss, which would remain.
- **Size scans, the sampling of Pebble's metrics and the scrub** were each under 1% of a node, and were left alone.

## What is left
Finding a key's place in the memtable's skip list is half of the committer. Its nodes lie between values of 1 KB, so each step is on another page, and Pebble offers no way to ask for huge ones.
Warming stops for good once the row cache's ring has filled, which every long-lived node's will; after that only reads and a leader's writes bring rows in. Fresh pages for the memtables and the block cache
are still touched under load.
