# The client and the transport

Figures are from a 32-core machine that was running other work, often more than it had
cores. CPU times repeat to about 20%. No p99 here is good enough to decide anything.

## Telling "not applied" from "unknown"
A call counts its attempts that were sent and not refused. A write that ends with none is not
applied; otherwise it is unknown, and its session is never used again. `Invalid` and `Denied`
come from a node's door rather than the log, so they do not settle an earlier attempt.
Calls that can still be withdrawn give up after 4 s. A write that may have applied goes on
to its deadline, since the answer is worth more than an early "unknown".

## A silent node is judged by its connection
A timer on each request cannot tell a paused node from a slow range, and has to find out again
for every request. So a connection that is owed an answer pings after 100 ms without a byte, and
is silent after 300 ms. Its requests are retried through other replicas, and nothing more is
sent to it. They also stay pending: on a link slower than the watch, all answers are late ones.
A forwarded request never shows who leads, so one every 100 ms for each range goes unforwarded.

On three real nodes, 26 writers each incremented and read a counter through splits, two pauses and
a kill -9: 88,178 increments, none failed, lost or doubled. The slowest increment and read
together took 1.05 to 1.08 s at each fault, which includes the election.

## The range backs off, not the call
With a backoff for each call, 20,000 calls on a hot range without a leader would retry some
250,000 times a second (derived). Refused calls wait in their range's queue instead. One tries
at each tick, each answer frees four, and a new term or descriptor frees all.

## Black holes
TCP retransmits at growing intervals, so a connection outlives a partition and stays mute after
it heals. With `TCP_USER_TIMEOUT` at 2 s, the test that drops all of a socket's packets has a new
connection after 2.3 s. The timeout also runs against a reader that has stopped, so lanes that
their reader paces get a minute.

## Sending at once, or pacing
`BenchmarkSteadyLoad`: 240,000 requests a second to six nodes that do no work, all in one process.
Idle cores pick up each request as it is queued, so batches are tiny and the profile is system calls
and wake-ups. Tried: after a send with a Get in it, hold the next until the node is heard from, or 1 ms.
Four alternating runs of 720,000 requests, GOGC=400; CPU is both ends, and includes setting up.

| | CPU-µs a request | p50 ms | p99 ms |
|---|---|---|---|
| At once | 48-55 | 0.27-0.36 | 3.3-8.0 |
| Paced | 35-38 | 0.43-0.53 | 2.9-7.1 |
| At once, machine saturated (GOGC=800) | 19-20 | 1.7-4.1 | 19-35 |
| Paced, machine saturated (GOGC=800) | 15-18 | 0.7-2.5 | 19-33 |

Sending at once stays, because latency is the goal and p99 showed no gain. Pacing is worth another
try on a quiet `grow` and on many machines, where a packet is dear: revert 144c067. (It came back: see [cpu.md](../measurements/cpu.md)
and [sending.md](sending.md).)

## Wrong guesses
- A B-tree would do for routes. Among 70,000 it took 5.4 µs a search, half of starting a call.
  Packing each level's keys into one string gave 2.5 µs (from profiles of two runs).
- Protobuf would dwarf a hand-written codec. A round trip of an append with one 1 KB entry takes
  1.7-1.8 µs and 3 allocations, against 2.3-2.5 µs and 16. The gain is mostly in allocations.
- Answering on the connection's goroutine would show in a round trip: 24-32 µs, against 27-30 µs
  through the writer. It stays for its back-pressure, and since it sends a batch's answers together.
- A refusal's route is always of the range that was asked. After a split it is of the key's new
  range, and ignoring it cost 22 attempts and 2 lookups where 2 and none will do.
