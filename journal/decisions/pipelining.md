# Pipelining one key

This supersedes what [redis-door](redis-door.md) says of commands that share a key. The range's side is in [sessions-and-splits](sessions-and-splits.md).

## The problem
The Redis port sent a connection's commands on one key one at a time, so each write cost a round trip and a sync. Where a write took 12 ms, a few
pipelined counters filled their connections' pipelines, and 1.2 million requests failed on nodes with half their cores idle. The cause was a promise:
at most one write of a key could end as `UNKNOWN`. Now several may, and only a prefix of them applies. [docs/redis.md](../../docs/redis.md) has the new rule.

## The options
Only the last was built. Its rules had been checked beforehand in a small model, by exhaustive search, and so had most of the mistakes in the table further down.

| Option | Why not |
|---|---|
| Send the writes in order on one connection, each in a session of its own | The first can be lost with its leader while the second reaches the next. Only the place where writes apply can keep their order |
| Send all that waits as one request, and the next batch after its answer | Each command then waits for two round trips, and the batch needs results for each member and a rule for reads all the same |
| Answer a read with the result of the write before it | Stale: another client's write may have been acknowledged after that one applied, and before the read was sent |
| **Number the commands in one session, and let the range apply each only after the one before** | Chosen. A read behind an unanswered write pays for it, by going through the log |

## The design
`internal/chain` is the client's side, with no I/O and no clock. Its package comment lists the rules. The router and the simulator both drive it.

**In the router, a whole lane is one call.** We first meant to give each command a call of its own. But then every command would choose a node and back off by
itself, and they would overtake each other at each retry. A second routing loop for chains would have copied the dials, lookups and lobbies. So the call stands for whichever
command is the head, and the others follow it on its connection. When one is refused, nothing more is sent until it is the head, and then all are sent again.
A command with nothing ahead of it is a lane of one, and takes one allocation in the router, as a call does.

**A chain has at most 128 links and 1 MiB in flight behind its head.** The rest wait in the connection's pipeline, which stops reading at 1,024. A leader gives
links behind a head only half of a range's room, so that many deep pipelines cannot get other keys refused. Refusing such a link only delays it.

**A read in a chain is an `OrderedGet`.** A range keeps its value for a retry up to 256 bytes; beyond that a retry gets `ValueLost`, the client gets `TRYAGAIN`, and the chain goes on.
An entry of a few kilobytes could ask for gigabytes of values, so one batch of entries fetches at most 32 MiB of long ones. A session's record repeats all of its kept results,
so it is written once for a run of links, and not for each. Reads that came from the socket together share one request.

**After `UNKNOWN` the lane keeps its session, and sends a read of its own.** Once that applies, the session has passed the writes in doubt, and they never can.

Three gaps were not in the model, since it has neither threads nor commands on several keys:
- A lane fails on one goroutine while the connection's reader pushes on another. That command would become a new head before anyone knew of the `UNKNOWN`.
  So a lane that has failed refuses every command until its caller has heard all the outcomes (`CaughtUp`).
- An `MSET` whose first key is refused becomes `UNKNOWN` only when its second succeeds. In between, a later write could take the first key's place. The key is stopped until the `MSET` ends.
- A `RANGE` is in no chain, so a write in doubt could overtake it. It is refused while a key in its span is in doubt. A command behind a `RANGE` joins its lane at once but is held
  there. Had it waited outside, as it used to, the commands behind it would have had to wait outside too, and a busy key would never have got back to pipelining.

## What it did
Three nodes of two cores each ran on a machine that was busy with other work. One connection sent 5,000 commands as a pipeline, three times over.

| Pipeline | Before (2fb926d), ms | After, ms |
|---|---|---|
| `INCR` of 5,000 keys | 66, 34, 33 | 50, 35, 49 |
| `INCR` of one key | 4,640, 6,123, 4,149 | 81, 76, 97 |
| `INCR` and `GET` of one key, in turn | 2,749, 2,056, 2,933 | 82, 94, 75 |

One key still takes twice as long as many, since it has 128 commands in flight where they have 1,024.

`bench hotkey` ran twice on three nodes, at a tenth of `grow`'s load but with the counter's full 10,000 increments and 40,000 reads a second. No request failed.

| Run | Other keys' writes without the counter, p50 / p99 | With it | The counter's increments | The nodes' cores |
|---|---|---|---|---|
| 1 | 3.9 / 1,942 ms | 3.5 / 11.4 ms | 3.7 / 11.1 ms | 2.5 → 2.9 |
| 2 | 3.6 / 16.5 ms | 3.5 / 7.3 ms | 3.7 / 7.9 ms | 2.4 → 2.9 |

So a command of the counter costs the nodes about 9 µs. The ratios of p99s mean little, since the machine was noisier without the counter than with it. In the first run the disk stalled for 1.6 s, and the load
retried 45,057 refusals, probably from that stall; the second had none. A third run, with a tenth of the counter's load, met a stall of 1.9 s before the counter began, and failed 1,749 requests.
We did not run it where a write takes 12 ms. There each of 24 connections would have 25 of its 128 links in flight.

## The port's own cost
These are runs of `grow` on three nodes at 0.15 of the load, on the same busy machine. The port's own work is parsing, the commands' state, the router and building replies, as the profile has them.

| Build | The nodes' CPU for a request: native | Through the port | The port's own work |
|---|---|---|---|
| With lanes | 62.4 µs | 79.9 µs | 6 µs |
| And the changes below | 69.0 µs | 88.7 and 79.9 µs | 12 and 10 µs |

The port is thus at 1.16 to 1.29 times native, but **its own work misses the aim of 5 µs**. Against a backend that answers at once, a command takes 1.8 µs (`BenchmarkPipeline`). In a cluster the reader wakes for a few commands
at a time, and its time seems to go on cache misses: finding the key's range alone took 1.1 to 2.6 µs. Reading and writing the clients' sockets takes 5 µs more.

Between the two builds, a command that is all in the read buffer came to be parsed in place, with one allocation and one reservation for all its arguments, and connections came to share their buffers for replies and
local reads. These runs cannot show a gain from that. Code that we had not touched also took twice the samples in the later profiles, and we do not know why. Our guess is that the load's millisecond rhythm beats against the profiler's.

We wanted to save a reading of the clock by judging a local read's lease at the time when its command arrived, as the native port does. That is wrong here: the connection's earlier
write to the key may have been applied since, by another leader.

## How it is checked
Two thirds of the simulator's seeds have clients that pipeline, under all its faults. Besides linearizability, it checks that a client's commands take effect in the order sent, those that
ended as unknown included, and that none applies behind one that never does. 4,000 seeds passed, with 31,133 give-ups in doubt, 15,932 links out of order, 101 retries across a split and 52 lost values.

| Kept bug | Script |
|---|---|
| A link applies across a gap | `pipeline_loses_a_write` |
| Only the last result is kept; a retried read reads again | `pipeline_loses_answers` |
| The head gives up alone | `pipeline_runs_out_of_time` |
| A read after `UNKNOWN` uses the lease; `UNKNOWN` spends the session | `pipeline_in_doubt` |
| A chain follows a split while its head may have applied | `pipeline_across_split` |

In `drover chaos`, two connections pipeline on each of a series of new keys. Every increment adds a power of two of its own, so each answer names the writes before it, and the final
value names the unknown writes that applied. That makes the checks of order and prefix exact. It catches a chain that takes new numbers when it is sent again. A run of 100 s with 3,525 unknown outcomes passed.

**One `chaos` run failed, and the cause is not known.** With `--seed 1 --for 50s --faults pause,partition,one-way,kill`, every promise about requests held, but the cluster never healed. A node
that had lost power served its ranges again, and none of its reports reached a planner. A second run with that seed passed, which shows nothing. The reporter now logs why its calls keep failing.
