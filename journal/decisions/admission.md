# Admission control: credits

[The ledger](ledger.md) keeps the credits, and supersedes most of what was added to them here.

**The problem.** Overload had [six mechanisms](overload.md), each added after a collapse: a window on each connection, a brake on refusals, the
recognition of retried puts, lobbies, lines for Redis pipelines, and a grace for a node's own refusals. None ran in the simulator. The window waited for
a second of growing queue before it did anything, and never went below 32 calls a connection. An independent check grew a cluster out of an overload,
and saw a million requests fail and 189,000 writes end as unknown.

## The design
- **A connection's credit is what the node answers on it in 50 ms, plus a share of the node's pool.** By Little's law the first part holds the wait at about 50 ms,
  wherever the queue is, with no clock compared. That matters because a node cannot time a read that lies in its socket.
- **The node divides the pool equally** among the connections that it has heard in the last second or two. It shrinks the pool while most of its work takes over
  100 ms, which [at first was 200](#a-way-round-the-credit). Equal shares on top of what each connection earns make busy clients converge on equal rates, and leave a modest one alone.
- **A write costs 8 reads,** and each 2 KiB one more. Otherwise quick reads would earn the credit for a long queue of writes.
- **A call without credit waits, unsent, in one queue for its connection,** and is refused after a second, or at once if 65,536 wait. Once the oldest has waited 250 ms,
  the newest goes first, unless one round trip will serve them all. A Redis connection is not read while a command of its waits. A write that may have applied needed no credit, [at first](many-clients.md).
- **An overdue call holds no credit, unless the node is congested.** So a range that answers nothing keeps no other waiting for more than 0.7 s.
- **Expired work is dropped.** Reads now carry their deadline, as writes did.
- There is no separate retry budget. A retry needs credit like any call, a refusal earns none, and a range's retries already back off together.

| | Before, `9cba9e0` | After |
|---|---|---|
| Mechanisms | 6 | 1, in two halves: the node's pool and the client's gate |
| Named constants, with the router's limits | 28 | 15, of which 7 are multiples of another |
| Lines in their own files | 581 | 529 |
| Lines of the pure part, which a model runs | 0 | 275 |
| Allocations for a call in `BenchmarkSteadyLoad` | 3 | 3 |

The code is only about 90 lines shorter in all, which is less than we had hoped.

## Both sides, measured
`drover bench surge`, on 8-core cloud VMs with 3 nodes that grow to 4, and 3,000 ranges. [benchmark.md](../../docs/internals/benchmark.md#overload) describes the run.
The window's runs had 1.1 GB and the credits' 1.6 GB, and the VMs' speed varies by half, so only large differences count. The records are `surge-*.json` in [the reports](../measurements/results).

| Natively | The window, one run | Credits, `13b0787`, three runs | Limit |
|---|---|---|---|
| Answers ÷ the peak, at 1.6 times | 0.25 | 0.87, 1.04, 0.82 | 0.85 |
| The same while a node joins | 0.09 | 0.85, 1.14, 1.07 | 0.85 |
| The same at ten times | 0.93 | 0.73, 0.57, 0.79 | 0.85 |
| p99 of the answered attempts at 1.6 times, ms | 10,000 | 1,409, 397, 1,065 | 500 |
| The same while a node joins | 10,000 | 10,000, 889, 2,408 | 500 |
| The same at ten times | 10,000 | 5,210, 7,209, 3,588 | 500 |
| Failed requests | 974,346 | 0 | 0 |
| Writes that ended as unknown | 230,311 | 0 | 0 |
| Elections before the join | 476 | 0 | 0 |
| Until p99 was normal, s | not in 10 | 7 or more, 7 or more, 3 | 3 |

**Natively the limits on latency and recovery are missed, and so is the share at ten times.** In every phase that missed its p99, the load generator's own lag was nearly all of it:
it shares its cores with the client, and could not make 400,000 to 1,500,000 refused attempts a second. The nodes were at 0.95 of their cores while one joined. A run with the load on machines of its own is owed.

| Through the Redis port | The window, two runs | Credits, `13b0787`, three runs | Limit |
|---|---|---|---|
| Answers ÷ the peak, pipelined at 1.6 times | 0.70, 1.10 | 0.70, 1.05, 0.91 | 0.85 |
| The same while a node joins | 0.86, 0.89 | 0.76, 1.13, 1.03 | 0.85 |
| p99 of the answered attempts, the worse of those two phases, ms | 457, 573 | 377, 311, 418 | 500 |
| Answers ÷ the peak, on 2,000 connections | 0.97, 1.00 | 0.92, 0.92, 0.89 | 0.85 |
| Writes that ended as unknown; elections | 0 | 0 | 0 |
| Until p99 was normal, s | 3, 1 | 1, 1, not in 10 | 3 |

Through that port the two designs cannot be told apart, and the window's runs still had reads and writes on separate connections. Moves went on at the full pace in all six runs of the credits.
Three were even after 79 to 101 s. In the others, leaders were still uneven when the run stopped waiting, after 100 s.

The one run at full size, 5 nodes to 9 on one machine, was at `d15eaef`, before the queue had its bound and while leader shedding still misfired. It answered 0.95 of the peak at 1.6 times,
with a p99 of 422 ms, failed nothing, and recovered in 3 s. It missed p99 at ten times (799 ms) and during the join (700 ms), had 71 elections, and was not even after 130 s.

**`grow`,** at 3 to 5 nodes on the same VMs, in eight alternating pairs of `9cba9e0` and `79224a7`, as medians:

| | The window | Credits |
|---|---|---|
| Write p99 before the join, ms | 5.5 | 6.9 |
| Write p99 during the moves, ms | 11.0 | 10.7 |
| The nodes' CPU for a request, µs | 41.6 | 43.0 |

Either commit varied more than twofold between runs. Two runs of the credits, one of them unpaired, had 61 and 47 ms during the moves, in the same seconds on two VMs, and their records blame the machines.
So we see no loss during the moves, but cannot rule out a small one before them.

## What failed
- *Counting the last 50 ms of answers as credit.* Answers come in bunches, and each bunch earned a larger one. In the model, 20 clients at ten times the capacity kept
  writes in flight for 4.6 s. The rate is now averaged over 500 ms. The same sweep caught a count of active connections that fell as the queue grew.
- *A queue bounded only by its second of waiting.* We reasoned that waiting slows callers who retry, so it should be offered to all of them. But a call that has waited is cold in the
  processor's cache, and with its retry cost the load 4.5 µs. At 1.6 times a peak of 200,000 a second, the load's four cores fell behind with refusals, and calls lived for a minute.
  That happened in all eight native runs on VMs whose end we saw, one of which ran out of memory; a ninth was stopped before its report. Up to 25,000 writes ended as unknown, and in three runs
  the history check ran out of time on some keys. Delivering refusals on one goroutine for each connection did not help by itself.
- *A bound of 262,144.* A long queue does throttle the load at ten times: without a bound, five of seven runs answered 0.86 to 1.05 of the peak there, and with this one two of two did, with a p99 of 430 and 453 ms.
  But one of those two then ended 507 writes as unknown at 1.6 times, and a third run had not finished. We kept 65,536, with which nothing has failed.
- *Leader shedding in an overload.* Credits keep the queues in clients and sockets, where the probes of [slow nodes](slow-nodes.md) do not meet them. So healthy nodes accused each other in turn,
  with up to 7,565 elections. An observer whose own commits are late now accuses nobody. With shedding paced as well, two Redis runs without that rule had 40 and 21 seconds with an accusation and never got even; one with it had 12, and did.
- *Ten times the peak of nodes with a core each.* That is two million requests a second, and the load could not make them. That phase now squeezes the nodes.
- *Reads and writes on separate Redis connections.* Each kind then had an equal depth, so an overload answered more writes and fewer requests. The run now mixes them.
- *Holding a Redis connection only while its command waited for credit.* A command that waited for a route or a dial had not yet asked for any. So a cold router read 40 whole pipelines,
  queued their 40,000 commands at once, and on busy cores refused the first. The connection now waits until its command is sent, or meets trouble.
- *Serving any old queue newest first.* After a pause of 250 ms, callers who came back as soon as they were admitted passed the others until those were refused, however short the queue.
  This and the last change came after the runs above.

## Still open
- The simulator's cluster has no CPU to run short of, so the sweep in `sim/admission_test.go` runs the real pool and gate against a node that is one queue, not against replicas.
- Until its first refusal, a queue also serves old calls. So in the first seconds of a mild surge the model's p99 is up to 1 s.
- A connection may always have one call in flight, so thousands of clients are bounded by the limit on connections. Natively that has been [tried with up to 3,500](many-clients.md).
- A deep Redis pipeline is slowed and not refused, so its latency in an overload is its client's depth divided by the rate.
- A link or a commit that takes much over 50 ms limits a node to about 2,000 writes in flight beyond what they earn, and to 128 once most take over 100 ms, or 200 ms if some peer is over 25 ms away.
- Over 65,536 callers that retry at once, without end, at one node can spin.
- A node has no metric for the calls that its clients refuse.

## A silent range took its neighbours' credit
[An independent check](../measurements/test-changes.md) found that calls to a range which answers nothing took a connection's whole credit, again in each generation. With 10,000 writes a second to
such a range, 141 of 264 writes to a healthy range on the same node were refused. The window that credits replaced had refused none, and its longest wait was 9 ms.

A call now takes no credit if its range has answered nothing for 200 ms, while its node has served another call since and is not congested. In the same test, once each on a busy machine, 5 of 163 writes were
refused at 10,000 a second, and none of 196 at 20,000. A quarter still waited, for up to 1.3 s, until the first calls had given their credit back. So this is mended only in part. Our first version did not ask that the node serve others. It let any number of writes go to a node that had
stalled as a whole, where they would end as unknown, and `TestTheExcessWaitsAndIsRefusedUnsent` caught that.

## A way round the credit
We had put the misses of `surge` down to the load generator. That was only part of it. At ten times the peak, probes showed single nodes with 5 s of work queued, which credit should never allow, and up to 2,089 elections followed.
**The cause was the exemption of the last section.** A busy range whose commits take over 200 ms seems silent, and tens of thousands of its writes then went to the node at once. These are the changes, in the order in which we made them:

1. **A queue that is refusing calls sends none that has waited 250 ms.** Before, over 1% of the answered calls had waited for up to a second. In the model at 1.6 times, with up to 20 clients, p99 is now 256 to 359 ms.
2. **A node follows the number of cores that it may use.** `surge` confines running nodes to one core. They kept the threads and the collector's workers of several, which had to share that core with the loop. We did not measure this change apart from the VMs' noise.
3. **Only an answer to a later call shows that a node serves others.** A node with a long queue in its socket answers earlier calls too. This was not enough, since reads pass writes.
4. **New calls to a silent range wait in the range's queue, unsent,** and its backoff lets one go at a time.
5. **The pool shrinks once most calls take 100 ms.** It settles where half of the work is late, so 200 ms made that the median. A node with a far peer keeps 200 ms.
6. **The backoff's probes need credit too.** When all of a node's thousand ranges seemed silent, the probes alone were more than it could serve. Now no new call is sent without credit.

These are all the runs, each with 3 nodes that grow to 4 on an 8-core cloud VM. That leaves the load 4 cores, or 7 at ten times, where the full run has 23. With the usual mix it then often cannot make its requests,
and † marks a p99 of which the load's own lag was over half. So we also ran a mix of two writes to each read, whose peak is a third as many requests. Misses are bold, and times are in ms unless marked.
No request failed in any run, no write ended as unknown, and no answer was wrong. The runs gave the growth only 10 to 30 s, so none got even. The records are in [surge-no-bypass.json](../measurements/results/surge-no-bypass.json).

| Changes | Mix | 1.6 times: answers ÷ peak | p99 | While a node joins: answers ÷ peak | p99 | Ten times: answers ÷ peak | p99 | Elections | Until p99 is normal, s |
|---|---|---|---|---|---|---|---|---|---|
| None | Usual | 1.11 | **782** | 1.19 | **819** | 1.37 | **623** † | **861** | **7** |
| 1 | Usual | **0.75** | **3,473** † | 0.85 | **8,454** † | 1.23 | **590** | 0 | **7** |
| 1, 2 | Usual | 1.05 | 406 | 1.16 | 401 | 1.22 | **1,925** † | **1** | 2 |
| 1, 2 | Usual |  |  |  |  | 0.96 | **3,277** | **2,029** | **8** |
| 1 to 3 | Usual | 0.98 | 373 | 1.03 | 332 | **0.62** | **8,782** | **2,062** | **7** |
| 1 to 3 | Usual | 1.18 | 483 | 0.92 | **524** † | **0.54** | **7,307** | **2,089** | 1 |
| 1 to 4 | Usual | 1.04 | 377 | 1.10 | 420 | **0.72** | **2,408** † | **17** | **7** |
| 1 to 4 | Usual | 1.08 | 406 | 1.26 | 455 | **0.55** | **3,113** † | **27** | **7** |
| 1 to 4 | Writes | 1.10 | 352 | 1.19 | 350 | 0.89 | **1,028** | **7** | **7** |
| 1 to 5 | Writes | 0.91 | 272 | 0.92 | 291 | 1.08 | 342 | 0 | **9** |
| 1 to 5 | Writes | 0.95 | 299 | **0.84** | 266 | 0.95 | **668** † | 0 | 1 |
| 1 to 5 | Writes | 1.22 | 365 | 1.24 | 315 | 1.04 | 387 | 0 | 3 |
| 1 to 5 | Writes | 0.98 | 276 | 0.97 | 305 | **0.67** | **4,391** | **4** | 1 |
| 1 to 5 | Usual | 0.99 | **1,303** † | 1.03 | **2,572** † | 0.93 | 406 | **2** | 2 |
| All | Writes | 1.02 | 362 | 1.04 | 332 | **0.54** | 455 | **1** | **5** |
| All | Writes | 1.08 | 332 | 1.07 | 311 | 0.98 | 397 | 0 | 2 |
| All | Writes | 1.01 | 283 | 0.94 | 375 | **0.60** | **610** | 0 | **4** |
| All | Usual | 0.86 | **5,767** † | 1.00 | **10,000** † | 1.32 | **655** † | 0 | **7** |

**With all changes and a load that keeps up, the share and p99 at 1.6 times meet their limits in three runs of three. At ten times they do in one, and one run had an election.** The collapses are gone: p99 there is at most 0.7 s, where it reached 8.8 s.
The share at ten times says little on these VMs. The three nodes then share one core, whose speed varies twofold from one second to the next, and the peak is its best five seconds. We cannot rule out that the last change lowered it.
Recovery still takes over 3 s in most runs. For the first three seconds the callers' retries keep the nodes overloaded, and after that single seconds of over twice the normal p99 start the count again.
In the one run of all changes with the usual mix, the load fell 6 to 10 s behind. A run on a machine large enough for that load is still owed. We looked for a cheaper refusal, but its 5 µs are spread evenly over the client and the load.

## A report that was not overload
**A `chaos` surge beside a paused node lasted 126 s, and ended 3,000 writes as unknown.** The fault was in `chaos`. It waited for the surge's Redis pipelines on the goroutine that wakes paused nodes, so the pause lasted until six pipelines of 500 timed out,
after two minutes. `chaos --faults pause,surge --seed 1` repeated that exactly. It now wakes nodes while it waits, and with the same seed the surge then ended 2 s after the node woke, with no unknown outcome.

## A collapse under thousands of clients
`overload-many-clients` of `tools/check` sets 2,000 clients on three nodes that share one core. It failed twice on a busy machine, and then passed twice on a VM, so we blamed the machine. That was wrong.
At `7ee8ac8` an independent check saw it fail on a VM: next to nothing was served for 59 s, **42 of them after the flood had been canceled,** and 30,690 writes ended as unknown. No answer was wrong.

It repeats if three busy loops share the nodes' core, which is the first of the four that the check is given:

    for i in 1 2 3; do timeout 75 taskset -c 0 sh -c 'while :; do :; done' & done
    taskset -c 0-3 go run -C tools/check . /abs/drover overload-many-clients

We suspected two recent changes, and switched each off. Neither is the cause.

| Build | Runs that collapsed, of two |
|---|---|
| As it is | 1. The other run missed one of the scenario's limits |
| Without the second TCP connection after 250 ms | 2 |
| Without turning clients away from a shunned node | 1 |
| Without both | 2 |

Without the busy loops, the first two builds each passed three runs of three. A run either keeps serving about 9,000 calls a second or falls to almost none, so something sustains the collapse.
[many-clients.md](many-clients.md) has the cause, and what we changed.
