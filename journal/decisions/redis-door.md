# The Redis door: its cost, large requests, and bulk loads

All figures are from 8-core cloud VMs that held the nodes and the load together. **Their speed varied up to 2x within
minutes**, so only runs that took turns are compared. "Before" is `00ab194`, and "after" `1b16fac` unless said.
Nothing here was run at full size; [metronome.md](metronome.md) goes on from there.

## What a request cost
With 51 connections and no pipelining, a GET's profile was a quarter sends, a quarter switching threads, and 7% the
runtime's monitor. Ours was the rest, and flat. A request woke four goroutines, and went through a socket even when this
node led its range. With pipelines, reading the clock was 13%.

- **Raw system calls** for sockets and the clock (`rawio`). An ordinary call wakes the monitor, which gives the processor
  of a slow send to one more thread. Native `grow --scale 0.1`: 3.74 and 3.88 cores against 3.96 and 4.01; write p99 2.2
  and 2.7 ms against 2.8 and 3.1.
- **Whoever made a request or a reply sends it**, if that cannot block (`transport/sending.go`, `resp/deliver.go`). Under
  TLS the writers still wake.
- **A key that this node leads is read in place.** Writes still take the socket, which is little beside their cost in the node.
- **Commands waiting on one key share a request** (`resp/combine.go`). They took a round trip, or a sync, each.
  **Only GETs still do.** With writes sharing too (`49649ed`, and the last two rows below), a lost request made up to 48 of
  them `UNKNOWN`, where the interface promises `TRYAGAIN` after the first. The independent check found that, and we gave up the 6x.

Three nodes, 300 ranges, 256-byte values, one `redis-benchmark` for each node. Both clusters were up, and took turns; medians of three.

| Connections in all; pipeline | Thousands a second | The nodes' CPU, µs a command | p99, ms |
|---|---|---|---|
| GET 3 | 15 → 24 | 192 → 85 | 0.34 → 0.25 |
| GET 51 | 116 → 137 | 44 → 35 | 1.2 → 1.0 |
| GET 999 | 163 → 160 | 31 → 30 | 9.5 → 9.3 |
| GET 51; 16 | 522 → 654 | 11.3 → 8.2 | 2.7 → 2.0 |
| GET 51; 256 | 989 → 1,081 | 7.5 → 6.5 | 18 → 16 |
| MGET of 10, 51 | 52 → 62 | 108 → 81 | 2.0 → 1.7 |
| SET 51 | 31 → 31 | 174 → 171 | 3.6 → 3.7 |
| SET 999 | 68 → 74 | 88 → 77 | 29 → 28 |
| SET 51; 64 | 157 → 154 | 41 → 42 | 28 → 29 |
| INCR 51; 16 | 110 → 106 | 58 → 58 | 11 → 12 |
| MSET of 10, 51 | 8 → 8 | 682 → 711 | 10 → 11 |
| One key: GET 51; 16 | 210 → 1,398 | 24 → 4.4 | 1.0 → 1.6 |
| One key: INCR 51; 16 | 58 → 361 | 77 → 13 | 1.8 → 2.1 |
| One key: SET 51; 16 | 61 → 365 | 69 → 12 | 1.6 → 2.2 |

Writes to many keys did not gain: their cost is in the node. What is left of an unpipelined GET is the kernel's sends (24
to 30%) and Go's scheduler (39% at 51 connections, 17% at 999). An event loop of our own might save some of the latter,
and was not built.

**No gain**, five turns each, in thousands of SETs a second from 51 connections: holding a client's send for a quarter or a
half of what is open (36, 36) instead of an eighth (39); leaving writes to the writer's goroutine (35); before, 41.

**Shared requests under faults.** `chaos` does not pipeline, so this was a script, run once: nine connections sent pipelines
of 48 on one counter and on keys of their own, through 24 kills and pauses, six of them of a majority. 5,307,448
increments were acknowledged, each with a sum of its own; the counter ended 479 higher, with 1,252 in doubt. No read was stale.

## `grow` through the door: the 1.5x is not shown
`--short --scale 0.1 --before 20s`, three runs each, write p99 in ms. No request failed and no answer was wrong.

| | Before the moves | During | Ratio | Cores before |
|---|---|---|---|---|
| Door, `00ab194` | 4.3, 5.0, 5.3 | 21, 17, 13 | 4.8, 3.3, 2.5 | 4.7 |
| Door, `1b16fac` | 4.2, 3.7, 4.3 | 18, 12, 17 | 4.3, 3.1, 3.8 | 4.4 |
| Native, `1b16fac` | 2.5, 1.9, 2.3 | 5.8, 4.3, 5.0 | 2.3, 2.2, 2.1 | 3.8 |
| Door, `1ae40df`, later | 6.3, 8.5, 6.3 | 29, 36, 22 | 4.6, 4.2, 3.6 | 4.7 |
| Native, `1ae40df`, later | 3.8, 3.7, 3.3 | 12, 9.9, 8.7 | 3.1, 2.7, 2.6 | 4.1 |

From 3 nodes to 5 with three times the data, the ratio was 2.1 and 2.7 through the door, and 1.2 and 1.3 natively.
Ten nodes fill these VMs. The hop is the likely reason why the door does worse: its requests are spread over every pair of
nodes, 90 connections after the growth against the native client's 10, so few share a send. The door cost the nodes 0.6
cores more, or about 27 µs a request; at full size that would be 6 cores, less what larger batches save.

The load's Redis client changed too (`e26d9df`), and is part of any gain: commands that fall due together now share a write.
Against the old nodes, it gave 5.3 and 5.9 ms before the moves, where the old client gave 5.7 and 7.5 and both new 4.7 and 5.4.

## Large requests and small ones
Three nodes, the workload at 5% and the mix at **full** size (a changed build), so the mix weighs more than in `grow`.
The workload's p99 in ms, natively:

| Mixed in | Writes | Reads |
|---|---|---|
| Nothing | 1.5 | 0.66 |
| Large puts; large gets; long scans (one run each) | 3.7; 2.3; 1.6 | 0.88; 1.22; 0.71 |
| Gets and scans, one connection to a node (three runs) | 1.6, 1.4, 1.6 | 0.86, 0.72, 0.83 |
| The same, large calls on a second (`router/bulk.go`) | 1.3, 1.5, 1.4 | 0.60, 0.64, 0.61 |

Through the door the second connection took reads from 8.8, 7.6 and 3.0 to 2.5, 2.5 and 2.6. The door also copied a long
reply several times as it grew. Without that, long scans' p99 was 68 and 30 ms against 143 and 51.

With everything mixed in, once warm (the median second's p99, two runs):

| | Writes, alone | With the mix | Reads, alone | With the mix |
|---|---|---|---|---|
| Native | 1.5, 1.5 | 2.4, 2.6 | 0.6, 0.6 | 0.9, 1.1 |
| Door | 1.6, 1.6 | 2.6, 3.7 | 0.8, 0.8 | 1.3, 1.8 |

**So small requests still notice.** Over whole runs it is worse: 2.6 to 5.4 ms for writes. Large puts share the Raft
connections, the loop and the log with everything else: syncs over 0.8 ms went from 0.2% to between 1 and 2%. And in one
profiled run, p99 was 9 to 15 ms for seven seconds early on and 2.2 later, with 14% of the CPU in copying megabytes,
probably into pages that the heap had never touched.

## Bulk loads were refused
Seven ordinary `redis-benchmark` runs on a new cluster, such as `-c 50 -P 1000` and `-c 100 -d 1000000`, **all** ended in
`TRYAGAIN`: they had more outstanding than the router takes. Now a connection waits in line, unread (`router/crowd.go`).

| Design | Outcome |
|---|---|
| A line at each range, tighter when the router is busy (`599c48e`) | Six of seven pass. Woken callers overshot a replica's bound. Once they were counted, a load over 500 ranges still starved some connections for 1.4 s |
| Lines at ranges and at the router, 4 and 16 MiB | All pass. Through three doors at once, four of eight harder loads fail |
| The same at 2 and 8 MiB, and a wait that runs out is refused (`1b16fac`) | All pass; two of the eight fail (their 1 MB loads cut from 150 connections to 60) |

The smaller bound costs throughput with 58,000 SETs outstanding: 265,000 a second, against 298,000 at 16 MiB and 313,000 at
32. One of the two failures is the overload window, which takes a long, closed queue on the slowest node for overload.
The other is 1 MB values over 500 ranges, where nodes refused writes and the wait passed 1.25 s. Ranges of a dead node can
together fill the router's line, and then hold up pipelines to other ranges until they have new leaders.

## `peak`
The node is the limit. A write costs the three nodes 65 µs at 1,024 callers and 27 at 32,768, as more share an entry; the
driver with the client library takes 10 to 14. The steps ended at 16,384 callers while Drover was still gaining, so there
is now one more, for both stores. A third of the driver's CPU was sends of a few writes each; pacing them took it from 14 µs
to 10 in the quietest pair of runs.

| `--short` | Writes ÷ etcd's | Reads ÷ etcd's |
|---|---|---|
| `00ab194`, to 16,384 callers | 1.8 | 9.3 |
| `00ab194`, to 32,768 | 2.3, 3.1, 3.0 | 7.5, 8.2, 8.4 |
| `599c48e`, in turns with those | 3.6, 2.6, 3.2 | 8.8, 5.3, 8.4 |
| `1ae40df` | 3.2, 2.9, 3.2 | 7.4, 8.0, 9.1 |

So most of the gain is the added step, and 3x is met only just. At its best Drover has 32,768 writes outstanding and a p50
of 150 to 250 ms, and etcd 4,096 and 60 to 100 ms. With 4,096 each, Drover made 1.2 times etcd's writes in the first run.
