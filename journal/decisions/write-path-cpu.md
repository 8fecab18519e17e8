# What a request costs after the steady path

## The problem
With [the steady path](steady-path.md), three nodes under a quarter of `grow`'s load took 30.9 µs a request, where release 0.2.0 took 33.7. Allocations fell from 503,000 to 94,000 a second on a node, but their bytes only from 68 to 51 MB.
That is one run of each, at rest, with nodes and load on 4 cores, data in memory, and other work on the machine. `perf` gave:

| µs | For what |
|---|---|
| 5.6 | Go's scheduler, and the loop's waits |
| 5.3 | Sockets |
| 3.9 | The log |
| 6.2 | Replicas, applying and the store |
| 4.3 | Reads, and decoding requests |
| 2.9 | The committer, flushes and scans for size. Pebble's skip list is 1.25, and the scans 0.13 |
| 1.7 | Peers' messages |
| 0.4 | The collector, assists included |

So about half is the cost of being woken and of system calls, which follows the number of rounds. No other single thing is over 4%. The collector and the scans for size were left alone.

## Each change
`WriteBehind` is the engine's benchmark of that name: all of storage's CPU for one write. The builds of a pair ran side by side. Times on this machine vary by a third from minute to minute, so only such pairs and counts of bytes mean much.

| Change | Measure | Before | After | |
|---|---|---|---|---|
| Huge pages for memtables | `WriteBehind`, 256 B; with scans; 1 KiB | 4.28; 4.52; 6.95 µs | 3.82; 4.22; 7.08 | Kept. `NodeLoad` gained 1 and 3%. It needs cgo and glibc |
| Prefetch rows in the committer, search a layer for 32 keys together, and fold without a copy (measured only together) | `WriteBehind`, 256 B; with scans | 3.74; 4.25 µs, 396 B | 3.56; 4.14 µs, 340 B | Kept |
| Use decoded Raft messages again | `BenchmarkWrite/cold` | 5,451 B, 19 allocations | 4,205 B, 14 | Kept. The time did not change |
| A page of the key index shares its keys with its next version | Garbage of increments, many of new keys, in scanned spans | 15.7 KB | 5.2 KB | Kept |
| Peers share large buffers | Garbage of a put of 1 MiB | 13.8 MB | 10.3 MB | Kept. A connection holds 2 MiB while over 256 KiB wait in it |
| Scans prefetch rows, and long ones skip rows for values that are at hand | A scan of 100; of 1,000 | 173; 1,442 µs | 147; 944 | Kept, but **not proven**: gets, which had not changed, gained as much in that run. The lookups had been 25% of the profile |
| Layers four times as large | `WriteBehind`, 256 B; with scans | 3.82; 4.22 µs, 537 B | 3.62; 4.09 µs, 846 B | Rejected: more garbage, and longer bursts |
| The loop waits 1 ms in a raw call, and then parks | A light load; a lone writer | 1,035; 512 µs | 837; 687 | Rejected: within the noise, and perhaps worse |

Decoding in place was not built: a message outlives the buffer that it was read into, since another loop may step it.

## Other kinds of request
Through the Go client, on three nodes and 1,017 ranges, with skewed keys, for 4 s each, before the key index, the buffers and the scans were changed. CPU and garbage are those of all nodes for one request.

| Request | µs | Garbage |
|---|---|---|
| Get of 100 bytes | 3.3 | 0.4 KB |
| Put of 100 bytes; with a time to live of an hour | 50; 42 | 2.8; 3.1 KB |
| Compare and set | 62 | 4.2 KB |
| Increment; put that expires after 1 s, both of new keys in scanned spans | 47; 64 | **16.7; 18.6 KB** |
| A bulk load in order, by `MultiPut` | 16 | 2.1 KB |
| Scan of 10; 100; 1,000 | 19; 264; 2,800 | 2; 23; 206 KB |
| Put; get of 1 MiB | 19,300; 1,230 | **14.2**; 1.1 MB |
| A lone writer | 570 | 9.5 KB |
| 420 puts a second | **1,340** | 32 KB |

TLS was lost in the noise, in one later pair: a put took 44 µs with it and 50 without, and a get 3.6 and 4.9.

## With short rounds, the saving is spent
`881a38ae` also has several loops, short rounds, the log's sectors, the ledger and transactions. It ran in turn with 0.2.0, under the load of the first section.

| | 0.2.0 | `881a38ae` |
|---|---|---|
| The nodes' CPU for a request, µs | 34.7, 34.9 | 35.9, 35.5 |
| A node's garbage, MB a second | 65, 67 | 47, 45 |
| Its allocations, thousands a second | 502, 505 | 81, 80 |

**That is 1.03 of the CPU, where the target is 0.85.** The steady path alone had given 0.92. Which of the other changes spends the difference was not measured; more rounds are the likely cause.
In one short `peak` with 4,096 callers on those 4 cores, a write took 60.5 µs, and durable Valkey's 10.9. That target is missed by far.

## What is left
- **A light load** is the worst gap. 23% of it is the runtime's monitor, which looks every 20 µs after the loop has blocked in `epoll_wait`, and 17% the loop's waits. Each write also brings a Raft heartbeat a second later.
- The map of sessions is 5% of `peak`. A flat table would miss the cache once in place of four times, but must grow without holding up the loop.
- The clock's system call is 2% of `grow`. Frames of requests, and the list of calls in each, are 13% of its garbage.
