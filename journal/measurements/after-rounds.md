# The other runs, once nodes work in rounds

**The problem.** [Rounds](../decisions/rounds.md) were built and measured on native `grow` alone. This entry has what the other runs showed at full size.
[the figures before 0.3.0](performance-before-0.3.0.md#the-other-runs-since-rounds) has the figures. Most are of one or two runs.

## An idle node had become three times as dear
`bench idle` gave 3.97% of a core for each node, where the old design had 1.4% and the limit is 2%. Go's profiler showed a few heartbeats, and accounted for only
a fifth of that. `perf` showed the rest: 1,200 context switches a second, and 58% of the samples in the runtime's monitor thread, which Go's profiler does not see.

The loop waited in `epoll_wait` while it held a processor. The monitor takes a processor back from such a thread, and after doing so it looks around every 20 µs for a
millisecond or more. So each heartbeat set off dozens of wake-ups.

Now a loop whose recent waits have been long parks its goroutine in the runtime's poller (`poll.longWait`). The runtime watches a second epoll, which listens to the loop's
own only during such a wait. We did not let the runtime watch the loop's epoll itself, since every message to a busy node would then wake a thread. A busy loop waits as before.

| A node's CPU when idle, % of a core | Before | After (`2bd4062`) |
|---|---|---|
| 12 nodes on a cloud VM of 8 cores, three runs each, in turns | 5.18, 4.17, 5.94 | 2.18, 2.67, 2.35 |
| 48 nodes on 32 cores, one run each, with other changes in between | 3.97 | 2.37 |

**The limit is still missed.** We have not profiled what is left. The probes that find slow nodes came in meanwhile, and added a fifth to the messages.

## The Redis port is not as good as native
The limits are 1.3 times native's CPU and 1.5 times its write p99. **Both are missed.**

| | Native | Redis port | Ratio |
|---|---|---|---|
| One machine, `7da2abb`: CPU for a request, µs | 34.3 | 68.8 | 2.0 |
| Write p99 before; during the moves, ms | 8.0; 9.9 | 15.0; 1,769 | 1.9; 178 |
| One machine, `bde4ffa`: CPU | 37.8 | 70.0 | 1.85 |
| Write p99 before; during | 8.3; 30.6 | 15.3; 54.8 | 1.85; 1.8, against a native run with a slow disk |
| 6 cloud VMs of 8 cores, no moves, a minute each: CPU | 38.8 | 51.5 | 1.33 |
| Write p50; p99 | 4.9; 11.0 | 9.2; 21.6 | 1.9; 2.0 |

On one machine, ten nodes with their Redis ports take 20 to 21 cores, and the load takes more, so threads wait for cores while replicas move. At `7da2abb` 73 requests then
failed. At `bde4ffa`, which has admission by credits and a steady pace of moves, none did.

**Where the CPU goes.** We profiled both ways at half the size, on a busy machine. The six nodes used 72 s natively and 110 s through the port. The loop was almost the same, 39 s and 42 s.
The rest is the client's work, which the node now does: 21 s to read, parse and route commands, and 13 s to take the answers and write the replies. Serving clients' connections fell from 16 s to 9 s, and
Go's scheduler rose from 5 s to 11 s. No one function stands out. Halving the native cost left this part as it was, and so raised the ratio.

**Where the time goes.** A forwarded request and its answer pass through a loop four more times, and each time may wait for a round. So the median read takes 3.5 ms against 1.0.

We tried the other design, in which forwarded requests have connections of their own and follow [the client's rotation](../decisions/client-sending.md). It is one line: leave `DialPeer` out of the router's
configuration in `node/redis.go`. That build also allowed eight threads for a round. One run each, at `bde4ffa` on the same machine:

| The hop | CPU, µs | Read p50 before | Write p99 before | Write p99 during | Longest stall |
|---|---|---|---|---|---|
| **Rides the rounds** (kept) | 70.0 | 3.5 | 15.3 | 54.8 | 262 |
| Has its own connections | 78.6 | 1.9 | 14.3 | 241 | 745 |

Own connections halve the median read, but cost more CPU, and a full machine pays for that at p99. The host also withheld more of the cores in that run. What is left to try is
a client that sends each command to its key's leader, and allocating less for each command: allocation rose from 6 s to 11 s.

## `peak` with 1,024 callers is at its limit
It gave 2.3 times etcd's writes at `7da2abb`, and 2.6 times at `bde4ffa`. The limit is 2.5. With as many callers as ranges, nearly every write is a Raft entry of its own, and 62% of the nodes' CPU is
in the shards. We guessed that more threads would help. They did not: with up to eight for a round, three runs made 99,000, 91,000 and 98,000 writes a second, and with four, two runs made 108,000 and 97,000.

## The prototype beside Drover
The prototype of a node in rounds has etcd's Raft and Drover's storage, but no leases, scans, checksums or moves. It ran three times for 12 s under `grow`'s load, on the same idle machine as Drover.

| Before any move | CPU for a request, µs | Write p50, ms | Write p99 | Read p99 |
|---|---|---|---|---|
| The prototype; its p99 includes the hot range | 18, 18, 17 | 2.8, 3.1, 2.8 | 8.4, 9.2, 8.8 | 4.2, 4.5, 4.4 |
| Drover at `7da2abb`, one run | 34.3 | 4.0 | 8.0 | 3.3 |

So Drover still takes twice the prototype's CPU. But the prototype's tail is no shorter here, so saving the rest of the CPU would probably not shorten Drover's.

## On two cores, and without io_uring
These ran on cloud VMs, at `c48ec60` with the change for idle loops. The kernel's `io_uring_disabled` switched io_uring off. No request failed, and no answer was wrong.

| | With io_uring | Without |
|---|---|---|
| `drover demo` on 2 cores, one run each: write p99 before; during, ms | 4.2; 8.0 | 7.3; 7.2 |
| `bench grow --nodes 3 --to 5 --scale 0.2` on 8 cores, two runs each: CPU, µs | 52.9, 53.9 | 50.6, 52.4 |
| Write p99 during | 6.1, 7.6 | 6.5, 8.1 |

**At this light load io_uring shows no gain.** We did not repeat that at full size, where [the log's sync](../decisions/log-sync.md) was chosen.

All 26 fuzzers ran for 30 s each at `7da2abb`, and found nothing.
