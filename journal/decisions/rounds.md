# A node that works in rounds

**The problem.** At `054a3ef` a request of `bench grow` cost the nodes 54 to 68 µs of CPU, so the reference case needed machines of
8 cores. The profile looked flat by function, but not by cause. Half of a write was waking threads and the kernel: every connection had a
reader and a writer, every sync a goroutine, and a write made 20 system calls. Several mechanisms tried to thin those wake-ups out by
holding sends back ([sending](sending.md), [metronome](metronome.md), [wake-ups](../measurements/wake-ups.md)).

**The aims** were half the CPU, and 0.6 of the write p99 during the moves. [How it came out](#against-054a3ef) is at the end.

## The design
One goroutine, the loop, polls the sockets to the other nodes itself (`node/loop.go`, package `poll`). A round takes all that has arrived,
lets the replicas act on it, starts one sync of the log, and sends once on each connection. The loop then waits **for that sync alone,** for at most
500 µs. Messages gather in their sockets meanwhile, so a peer that sends one wakes no thread. A busier node takes more into each round.
That is a node's only rule for sending. [Clients have one too](client-sending.md).

- **Two nodes share one connection** for Raft. The requests that the Redis port forwards travel within it, in a stream with a window of its own
  (`transport/stream.go`), and leave with the round. Heartbeats, snapshots and the data of forwarded reads stay apart.
- **Clients' connections keep a goroutine each,** which serves lease reads from memory and leaves writes in the loop's inbox. Four fifths of the
  requests are reads, so the loop never sees them.
- **TLS** runs over the same sockets. `rawio.Socket` never blocks, and reports a temporary error when it has no input, which `crypto/tls` survives.
- The other parts have their own entries: [the write path](thin-path.md), [reads and storage](read-and-apply-cost.md), [the log's sync](log-sync.md).

## How long to wait for the disk
All nodes changed their setting every three seconds during one `bench grow`, on a VM of 32 cores that had some other work. Each figure is the
median of 8 or 10 seconds before the moves. These settings were edits of a line or two, and were not committed.

| After a round that started a sync | CPU for a request, µs | Write p50, ms | Write p99, ms |
|---|---|---|---|
| First run: **wait for the sync, at most 500 µs** (kept) | 27.2 | 2.05 | 3.6 |
| Always wait 500 µs | 25.7 | 2.58 | 4.2 |
| Always wait 800 µs | 22.6 | 3.43 | 4.9 |
| Second run: **the kept rule** | 29.2 | 2.21 | 3.8 |
| Wait for the sync, at most 150 µs | 32.8 | 1.67 | 4.1 |
| Never wait | 35.3 | 1.35 | 3.8 |

The wait trades the median against CPU, and does little to the tail. A write meets four rounds, two on its leader and two on a follower, and
waits for each to begin and to end. **So rounds make the median write slower than it was:** `054a3ef` has 1.35 ms on this machine. We had expected the
saved CPU to pay that back at p99. It does on machines of 4 cores, and not on one of 32.

## Using more cores
A round that one thread cannot finish in time is spread over the store's shards ([cores](cores.md)). The old rule woke a thread for every 12 replicas,
which was fitted to small turns on one machine, and would have spread nearly every round. Now the loop measures what a replica's visit costs, and wakes one
more thread for each 250 µs of expected work (`node/shardpool.go`). So a slow machine spreads sooner, and a fast one may never do so.

| Machines | With spreading | Without |
|---|---|---|
| One VM of 32 cores, write p99 | 3.6 ms | 3.3 ms |
| 12 cloud VMs of 4 cores at the reference rates, write p99 | 0.45 to 0.57 s | 6 to 10 s |

The second row is one run each, and the run without spreading followed a restart, so it also had cold caches. Its p99 is the range over the four load machines. We did not build several whole loops.
We had meant to settle this on the prototype first, and did not: the rewrite went ahead on the shards that existed.

## The CPU budget
Microseconds for a request of `grow`'s mix. The first column is from the profile of `054a3ef` that started this work, and the second from `perf` on a build just after `392bade`, scaled to
that run's 27 µs. The groups are drawn differently, so only the totals and the large differences mean much.

| | Before | After |
|---|---|---|
| Go's scheduler, futex, epoll | 7.4 | 2.1 |
| The kernel: TCP, the log's write and sync | 9.3 | 6.7 |
| Storage: applying, flushing and compacting | 13.2, with reads | 3.5 |
| Reads | | 2.0 |
| Raft, replica and store, with their allocations | 15.7 | 6.9 |
| Transport, the loop and the rest | 7.5 | 5.8 |
| **Total** | **54** | **27** |

## On machines of 4 cores
12 nodes grew to 20, on cloud VMs of 4 cores as they came, with four load machines: 17,496 ranges, 10 GB, 100,000 writes and 375,000 reads a second.
There was one run of each commit, on the same machines. `054a3ef` sent its load through its internal batching call, and `6b3835f` through the public client.
Neither failed a request or gave a wrong answer.

| Times in ms | `054a3ef` | `6b3835f` |
|---|---|---|
| Write p99 in the first 30 s | 823 | 545 |
| Write p99 before | 330 | 124 |
| **Write p99 during** (until nine tenths had moved) | **184** | **75** |
| Write p99 after | 57 | 37 |
| Write p50 during | 25.6 | 13.5 |
| Read p99 during | 180 | 14.7 |
| The hot range's p99 during | 110 | 196 |
| Longest stall during | 1,123 | 506 |
| Time until even, s | 142 | 107 |
| An old node's cores during, mean | 1.93 | 1.41 |

So the gain at p99 holds on a network, except on the hot range. But twelve such machines are overloaded by both commits, and the CPU fell by only a quarter.
An earlier set of VMs was slower still: before any move, write p99 was 1.8 to 3.6 s for `054a3ef`, and 0.45 to 2.9 s in four runs of builds on the way to this one.

**The loop is the limit there.** It was busy 80 to 95% of the time on most nodes, and its rounds took 1 to 5 ms. Its thread ran for only about 60% of that
time. The VMs' network tunnels took 0.85 cores at a higher priority, and some hosts took a quarter of their guest's cores. A goroutine that the loop woke waited
for a thread about as long as it then ran. Two trials, at 60% of the load and on half of the nodes each, were too small to keep:

| Trial | Result |
|---|---|
| Huge pages for all memory | 1.37 cores a node against 1.45 |
| The loop's thread at the highest priority, which needs privileges | The loop 66% busy, where the same nodes had 74% without it |

We also expected much from acknowledging a sync in the round during which it ended, in place of the next (`4a84984`, since removed). Switched on and off every three
seconds, it left write p50 at 16.4 against 16.5 ms, and p99 within the noise. Nor did a third thread for the shards change anything. A shard now prefetches its replicas on the
core that will visit them, which we did not measure alone. **What is left to try** is several whole loops, which would end the serial third of a round, and taking
leaders from a node whose host starves it.

## What went wrong
- **A shared connection hid a node that could not be reached.** An independent check put each node behind a proxy, and had one proxy swallow all inbound
  connections. That node's heartbeats still left, on connections that it had dialed. Its Raft messages were lost on the connection that its peer had
  dialed, and the proxy's acknowledgements kept TCP from timing out. So its followers kept supporting it, never heard that it had stepped down, and elected
  nobody for as long as the fault lasted. A node now dials a replacement when nothing has come through its peer's dials for a second
  (`TestANodeThatNoDialReachesIsStillHeard`). The simulator has no connections, and could not have found this.
- **Stalls of the whole disk.** In all four runs of `grow` on the development VM, the disk completed nothing for one or two seconds, several times, 5 to 15 s after the load began.
  A bare sync beside the nodes stalled too, so we suspect the host, which had just been given 35 GB by the preload. But the one run of `054a3ef` there had no stall. In two of
  those runs requests failed, 13,173 and 72,821: all nodes gave up their leaderships at once, and the backlog took ten seconds to clear.

## Power loss
At `6b3835f`, with the log synced through io_uring, four cloud VMs of 2 cores grew to six under 6,000 writes and 12,000 reads a second. All six lost power
four times, single nodes three times, and two were cut off for 10 s. There was no violation: all data was read back, 41,704 operations went through Porcupine, all 1,803
replicas agreed, and every node kept its identity. 6,438 requests failed, and the longest stall was 9.7 s.

## Against `054a3ef`
`bench grow`, three runs of each commit in turns, on a VM of 32 cores that ran nothing else. [the figures before 0.3.0](../measurements/performance-before-0.3.0.md#grow) has every figure.

| | `054a3ef` | `6b3835f` | Ratio of the medians | Aim |
|---|---|---|---|---|
| The nodes' CPU for a request, µs | 68.3, 67.2, 66.7 | 32.4, 33.2, 33.1 | 0.49 | 0.5 |
| Write p99 during the moves, ms | 15.4, 11.1, 10.6 | 9.7, 10.2, 10.8 | 0.92 | 0.6 |
| Time until even, s | 112, 120, 122 | 92, 97, 99 | 0.81 | |

**We met the aim for CPU, narrowly, and missed the one that matters more.** The ranges of write p99 overlap, so these runs show no gain there at all. It is already 7.5 ms before any
move, so the moves are not the first thing to mend. We have no trace from that machine. Our guess is the length of a round: the loop is half busy on a faster VM, rounds lengthen steeply as it
fills, and a write waits for four of them. Etcd's Raft library is [half of what is left](thin-path.md) of the replicas' work. The next steps are to record the rounds' lengths in a run, and then
to shorten them, with several loops or by taking decoding and applying off the loop. (We then [measured them](group-commit.md), and the guess was wrong.)
