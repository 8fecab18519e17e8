# A second look at the Redis port's cost, and at an idle node's

**The problem.** [After rounds](after-rounds.md) the Redis port took 1.85 times native's CPU and 1.8 times its write p99, where the limits are 1.3 and 1.5. An idle node
took 2.37% of a core, where the limit is 2%. **The port is now about 7% cheaper, which does not meet its limits.** An idle node is a fifth cheaper in a small cluster, and still misses its limit at full size.

Nothing here ran at full size. The port's runs had 8 cores of a busy machine for the nodes and the load together, and each figure is of 10 s of steady load, without moves.
Write p99 varied from 17 ms to over a second there, so we could not judge latency at all.

## Where the port's CPU goes
This is `perf` of `grow --scale 0.25` on five nodes, in µs for a request. "After" also has huge pages for Go's heap, which came in meanwhile, and the shared goroutine that we later removed.

| | Native | Before, two runs | After, two runs |
|---|---|---|---|
| Reading, parsing and routing commands, and local reads | | 13.5, 14.0 | 10.0, 10.5 |
| Taking answers | | 7.2, 7.1 | 4.8, 5.1 |
| Writing replies | | 2.4, 2.1 | 3.2, 2.8 |
| Serving the native protocol | 8.0 | 6.7, 6.3 | 6.5, 6.1 |
| The loop, without the store's turn | 10.6 | 11.6, 10.3 | 14.3, 12.7 |
| Go's scheduler | 5.1 | 12.0, 10.8 | 11.7, 10.2 |
| The store's turn, storage and the rest | 32.6 | 38.8, 32.7 | 35.5, 33.2 |
| **The nodes' CPU, measured without `perf`** | **70.7** | **96.3, 95.4** | **90.2, 88.6** |

The ratio there is 1.27, but it flatters: at this size native takes nearly twice what it does at full size. The port adds 19 µs where it added 25.

We looked for a hand-over, a timer or a lock to remove, and found none that matters. A command takes 1.8 µs against a backend that answers at once. In a node the same code runs
for a few commands at a time, just after a wake-up, and a command is begun on one core and ended on another. So its time goes on cache misses, in some forty places. The largest were these:

| What | Before, µs | After | The change |
|---|---|---|---|
| Finding the key's range | 3.0 | 1.8 | A leaf of the index has a number for each key, and a range notes that it reaches the next. The Go client gains too |
| The connection's table of keys | 1.7 | 0.7 | A table of our own, in place of a map and a pool |
| Finding an answer's request | 0.6 to 0.7 | Not measured alone | A request's ID names its slot. The Go client gains too |
| A node's requests to itself | About 1.5 | Not measured alone | A pair of streams in memory, in place of a socket and the client's rotation |

Large calls of a node to itself still take a socket. Through the streams, which move 256 KiB at a time, one node of three served only a third as many values of 1 MB. We took that to be the leader.

## What did not help
**One goroutine for all streams.** A round wakes two goroutines for each peer, one for requests and one for answers. We made those readers coroutines, which one goroutine resumed
in turn, and which wrote each client's replies once. We expected to save most of the scheduler's share. But that share did not fall, nor did the context switches: 57,000 a second before, and 56,000
and 58,000 after. Our guess is that Go already woke few threads for those goroutines. The loop paid 1.1 µs a request to start the one. In all but the last trial below, only the right-hand side had a node's streams to itself.

| The nodes' CPU for a request, µs | A goroutine for each stream | One for all |
|---|---|---|
| Four nodes | 77.2 | 80.1 |
| Five nodes | 94.9 | 90.9 |
| Five nodes, both clusters at once on overloaded cores; then once more | 38.8, with most requests unanswered; 69.7 | 40.5, the same; 65.1 |
| Six nodes at `--scale 0.2`, both with streams to itself; native took 91.7 | 105.4, 106.6 | 111.2, 108.4 |

We removed it. It lost the one fair trial, it was a hundred lines, and a reader that blocked delayed the others.

## What we did not build
- **Serving streams on the loop.** That would save a wake-up, and a round of each forwarded write's time. But it would add about 13 µs a request to a loop that has 30, and the loop sets the tail.
- **A path for reads that makes no call in the router.** It would save about 2 µs, and be a second way to route, time out and order.
- **Reading clients' sockets in the node's rounds,** so that one thread does all the port's work with warm caches. We think that this is the design that could reach the limit. But the port must answer while the loop
  is stuck or not yet started, and every wait in a connection's reader would have to leave that thread.

## An idle node
With 48 nodes, each gets about 55 heartbeats a second, and had about 45 wake-ups of its own timers. A wake-up costs far more than its work: Go wakes a second thread to look for more,
and a timer also wakes the runtime's monitor. `perf` put 42% of the samples in those two, a quarter in the loop, and a quarter in the scrub and the collector. Three things changed:

- **Periodic tasks wake together** (`clock.Aligned`), and most of them four times a second.
- **The loop no longer moves its timer after each heartbeat.** That woke a thread, although the time was the same.
- **The scrub** allocated 260 KB for each file of 1 KB, which kept the collector busy, and slept before each small read.

| 48 nodes, 1,000 ranges, 64 s, in turns | Before | After, but with two tasks not yet at four a second |
|---|---|---|
| A node's CPU, % of a core | 1.70, 1.86 | 1.46, 1.43 |
| Its context switches a second | 408, 389 | 322, 340 |

Earlier and shorter looks gave 1.77 and 3.64 before, and 1.62 after.

**At full size the limit is still missed: 2.28%,** in one run on 16 cores with `--before 20s`. That cluster sent 5,340 messages a second, where the one that took 2.37% sent 2,819, and we do not know why.
Its memory for a replica came out at −3.6 KB, with 156 MB for a node, so that figure says nothing. In another run, which we stopped before its end, about 150 MB of a node were huge pages.
Three earlier tries lost their planner, and had loops that were silent for 5 s. Other work had filled the cores during one of them, and probably during all.

What is left is mostly the heartbeats, each of which wakes the node, and a timer of Pebble's that rings ten times a second. To reach 1%, a node would have to read its heartbeats together. That would delay failovers and quorum reads.
