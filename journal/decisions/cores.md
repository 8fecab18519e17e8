# One loop, several cores

**The problem.** At [full size](../measurements/full-size.md) a node's one loop was 70 to 97% busy before the join, while half of its cores were idle. It
takes 19 to 29 µs for each write that a replica sees, most of it in cache misses, and no function of ours stands out ([cpu.md](../measurements/cpu.md)). So the
slowest machine's queue was the cluster's p99, and a node that lost part of one core to its host could not use the seven others.

## Two designs
| | Several loops, each with some ranges | One loop that shares out a large turn |
|---|---|---|
| Beats, births, snapshots and orders | Race with every loop's replicas. A split's parts belong to other loops | Happen between turns, as before |
| A batch from a peer | Wakes several threads, and its answers leave in several sends | One wake-up, one send, one sync |
| At light load | Smaller batches and more wake-ups | Exactly as before |
| The simulator | Needs a scheduler inside each node | Takes the shards in a random order |
| What stays serial | Little | Taking calls, answering them and sorting messages: a tenth or so, estimated from the old loop's profile |

Only the second was built. By reasoning alone, the first loses on every row but the last, which matters beyond about four cores' worth of Raft on a node.

**Kept.** A store's replicas fall into 16 shards by range ID (`store/shard.go`). Messages wait in their shard until the turn. A shard then
takes its mail and advances its replicas, and keeps to itself all that would touch the rest of the store: births, removals, answers, sends. That
is done afterwards, in order, by the loop. The log's frame, storage's queue and three calls of liveness take a lock.

`node/crew.go` wakes one more goroutine for each dozen replicas in the turn, up to four hands or half of the cores. The loop takes shards
like any of them, so it never waits for a thread that has not got a core. A loop that keeps up has small turns, and wakes nobody.

## Figures
One machine. All nodes changed setting every second, in rotation; each figure is the median of 10 to 15 such seconds. Times are in ms.

| Replicas for each hand | Never shared | 32 | 24 | 16 | **12** | 8 | 6 | 3 |
|---|---|---|---|---|---|---|---|---|
| 3 nodes, 45,000 writes/s: p50 | 48.9 | 5.5 | | 4.4 | | 3.8 | | |
| p99 | 106 | 30 (note) | | 9.4 | | 8.8 | | |
| The nodes' cores | 5.5 | 8.1 | | 9.5 | | 9.1 | | |
| 3 nodes, 25,000 writes/s: p50 | 2.9 | | 2.9 | | 2.6 | | 2.5 | 2.4 |
| p99 | 7.9 | | 6.7 | | 7.6 | | 6.5 | 7.0 |
| The nodes' cores | 6.2 | | 6.2 | | 6.5 | | 7.2 | 7.7 |
| `grow` while moving, on a full machine: p50 | 4.2 | | 4.0 | | 4.3 | | 4.2 | |
| p99 | 12.7 | | 10.8 | | 11.5 | | 12.0 | |

(Note: that second came straight after the unshared one, and had its queue to clear.)

So it removes a limit, and does little below it. A saturated loop had also been a saving, as it made large batches: the same load now
takes more cores. `drover_loop_busy_seconds_total` stays high under load, since help is called only when turns are large; watch `drover_loop_lag_seconds`.

## How it is checked
`TestShardsSideBySide` runs the simulator with a goroutine for each shard, for the race detector. It reports races if nothing is deferred, if the
log's lock or liveness's is taken out, and if only births are not deferred. The last took 100 seeds, where 15 found nothing, so CI runs more.

**What went wrong.** An independent check found a bug that 3,000 seeds had not. Mail for a replica that was not there was delivered as each shard
rejoined, and so could come between a split's being applied again after a crash and its part's birth. A removal then buried the part's log, which was
this node's only way back to the part's own parts. Such mail now waits for all births (`6663252`).

## What else was seen
`bench peak --short`, one run of each: 190,000 writes a second became 234,000, and with 1,024 callers 77,000 became 117,000. The nodes' CPU for each rose from 29 to 41 µs, and from 65 to 78.
[first-touches.md](first-touches.md) has a comparison on cloud VMs. **Whether sharing helps or hurts while a host takes cores away is not known:** a thread that loses its core in
mid-shard holds up the turn. The one run there that switched it by the second met quiet hosts, and its record was lost.

**Tried for reads, and dropped.** A client's connection serves Gets on one goroutine, for up to 1 ms of each batch, so with cold caches it may fall behind for good. Passing Gets
to the pool whenever another batch waited made it worse: side by side, read p50 was 4.8 ms against 1.4, on half as many cores again. Doing so only after 20 ms behind, at a higher rate, gave a p99 of
1,147 ms against 24 in the one look that we had. Probably that is because each answer from the pool leaves in a send of its own. Neither was committed. Several connections to a node, or answers in batches, are left to try.
