# One rule for when a client sends

**The problem.** Five mechanisms decided when a request or an answer left, each added for one setting: the [pacer](../measurements/cpu.md) for one machine,
the [spacer](sending.md) for a network, [turns and the riding of answers](many-connections.md) for many nodes, and the [metronome](metronome.md) for
a node short of CPU. Three of them depended on the kernel's measure of the round trip, so what ran in a test on one machine was not what ran
in production. The benchmark also avoided the public client: it queued requests and flushed them itself, which no user could do.

Once a node [works in rounds](rounds.md) it needs no such rule. A client still does. With a prototype on 48 machines, clients that sent to every node
in each round doubled write p99, and the best was to go round the nodes a few at a time, at 16,000 to 24,000 sends a second.

## What we kept
**The rotation** (`transport/rotation.go`). A client's connections that have requests wait in line. In each step of 250 µs the first five send, and
none sends in two steps running. That is 20,000 sends a second with many nodes, and one every 500 µs to each of a few. A batch of more than 64 KiB does not wait.

**A step is shorter in proportion when fewer than 256 requests are open.** This is what protects callers that wait for their answers. A client cannot
tell them from an open loop, but 64 of them are answered in about 250 µs, and a wait of 500 would halve their rate. With 64 requests open a step lasts 62 µs, and
below about 20 the client never sleeps. We preferred this to a threshold, at which one more caller would have lowered the throughput. 256 is the one
constant that was fitted here: it is about what the load of `bench grow` should keep open, by its rates and latencies.

Go's timers cannot sleep for less than a millisecond on Linux, so a step waits for a timerfd through the runtime's poller (`poll.Timer`).

**A node holds nothing back.** Answers to reads leave when the connection has no whole frame left in its buffer. The loop's answers leave once in each round:
the loop makes up to eight sends itself, and hands any larger number to goroutines. TLS now encrypts into memory (`diverter`), so the loop can send under TLS
without the risk of blocking, and a batch takes one system call and not one for each record.

**`Client.Start`** is the public call that does not block. It takes a timeout and a callback, since a context with a deadline costs a timer for each
request, and a future costs a goroutine or a channel. The result's bytes are valid only during the callback, which lets a connection reuse its read buffer.

**Gone:** `pacer`, `spacer`, `turns`, `itemCrowded`, package `metronome` with its two gauges, the reading of `TCP_INFO`, and every `Flush` that a caller had to make.
With them went `maxLinger`, `openPerQueued`, `gapPerLeastTrip`, `minGap`, `maxGap`, `sendsPerReading`, `ridePercent`, `turnsPerTrip`, `maxTurnWait`, `flushEvery`,
`maxUnflushed`, and the metronome's four constants and five thresholds. The rotation has four constants.

## Measurements
All are on one machine of 32 cores that was busy with other work (a load average of 23 to 50), so latencies are rough. "Before" is `65d98bf`.
The next section has the figures from a real network.

`BenchmarkSteadyLoad` in `router` sends 240,000 requests a second to nodes that do no work, and counts the CPU of both ends. Three alternating runs:

| | 6 nodes, before | Now | 48 nodes, before | Now |
|---|---|---|---|---|
| Frames of requests a second | 25,100 to 25,400 | 10,800 to 16,100 | 63,600 to 71,200 | 19,500 to 22,800 |
| CPU for a request, µs | 10.1 to 11.0 | 8.7 to 10.3 | 12.1 to 14.8 | 10.5 to 11.4 |
| Bytes allocated for a request | 1,940 | 1,010 | 1,960 | 1,025 |
| Allocations, with the benchmark's own one | 2 | 2 | 3 | 2 |
| p50, ms | 0.30 to 0.36 | 0.34 to 0.47 | 0.76 to 0.97 | **1.4 to 1.7** |

On loopback the wait for a turn is a plain cost, as the last row shows. It is meant to pay where packets queue.

`bench peak`, with the old and the new client against the same nodes, four alternating runs of under a second a step. Thousands of answers a second:

| Callers | Reads, before | Now | Writes, before | Now |
|---|---|---|---|---|
| 1 | 7.4 to 9.2 | 7.8 to 8.9 | 0.5 to 1.1 | 0.7 to 1.2 |
| 64 | 123 to 147 | 166 to 233 | 22 to 31 | 16 to 26 |
| 1,024 | 693 to 1,076 | 721 to 1,199 | 152 to 197 | 141 to 179 |

Reads are as fast or faster. With 1,024 writers, three pairs of four were 7 to 10% slower, with 0.5 to 0.8 ms more at p50, and one was 9% faster. So a small loss there is likely.

## On 24 machines
24 cloud VMs of 4 cores held 34,992 ranges and 4 GB, at `31ebe43`. Five load machines sent 120,000 writes and 450,000 reads a second, which is 60% of the reference
rates, without the hot range. During one run of 170 s, all clients changed their rule every three seconds, always in the order of the table. The switch was three lines, and was not committed.
Each figure is the median of 26 to 28 seconds, with the quartiles in brackets. The first second after each change is left out. [The seconds](../measurements/results/rotation-24.csv).

| A client sends | Write p50, ms | Write p99 | Read p50 | Read p99 |
|---|---|---|---|---|
| **To five nodes in each step** (kept) | 7.3 (7.0 to 7.5) | 21.6 (18.3 to 24.4) | 3.1 | 10.6 |
| To every node, each 500 µs | 9.3 (9.1 to 9.7) | 23.2 (21.1 to 27.1) | 4.8 | 13.7 |
| To every node, as fast as it can | 10.2 (9.6 to 10.4) | 28.8 (24.9 to 31.8) | 5.3 | 18.0 |
| To two nodes in each step | 6.9 (6.7 to 7.3) | 17.7 (15.5 to 21.8) | 3.4 | 10.1 |

**The rotation pays, by less than the prototype promised.** Against sending to every node in each round it takes a fifth off the median write and a third off the median read. At write p99 the
quartiles overlap, where the prototype on 48 machines had shown a factor of two. A slower rotation was better still on these machines, whose tunnels make a packet dear. We kept five, since
two would bound a closed loop at 8,000 sends a second, and would only add delay where packets are cheap.

## What lost
| Option | Result |
|---|---|
| One rotation for the whole process (`5745258`) | `bench peak` has eight clients with three connections each, so a turn came every 1.2 ms. Reads fell from 1,208,000 a second to 688,000 with 1,024 callers, and from 591,000 to 297,000 with 256. Now each client has its own. A program should have one client for a cluster; with several, it has several budgets |
| That, with a batch of 16 sent out of turn once its node has answered everything else (`eed9fec`) | The machine was too noisy to tell it from a rotation for each client. It is a second rule, and cannot help smaller batches |
| Steps that each last 250 µs from when the timer fires | The timer's lateness left 15,000 to 16,000 sends a second, and p50 with 48 nodes was 2.1 ms. Steps now end on a schedule |
| Ending a call's alarm without a lock (`f0e06e2`) | The profile gave the lock 3% of the CPU, but 8.6 to 9.3 µs against 8.5 to 10.9 showed no gain, and a client with one writer used more CPU |

**A closed loop over many nodes is still bounded** by 20,000 sends a second once it has 256 callers. That is the price of the rule, and no setting lifts it.

## Wrong guesses, and what is left
- *The node's end has fat to cut.* In a profile of a small `bench grow`, decoding and admitting requests was 0.3% of the nodes' CPU, copying the batch of calls 0.3%, and queueing
  the answers 1.2%. The node allocates three times for each frame and never for a request, and reads the clock once for each frame of answers. The sends were 7%. So we left the handler free to keep its calls.
- *Reading the clock is dear for the client.* It is a real system call, but 2% of the benchmark. The router's time goes to cache misses on a range's state and on its index.
- The router still allocates one call for each request. Timers, queues and late answers may all refer to a call after it has ended, so reusing calls would need
  reference counts, for a gain that we put at 5% of the client's CPU.

## The round trip comes back, as one line of the rule
The [main job](../measurements/quarter.md) showed what the choice of five costs with 12 nodes. By the rule, each of four clients sent to each node every 0.6 ms, however congested the network was, and each frame brought one of answers.
So a connection's sends are half a round trip apart, between 0.5 and 2 ms. The trip is the kernel's smoothed one, which rises when packets queue. The least trip, which the spacer used, does not.

Three nodes and a client shared 4 cores with a small tunnel that delayed each packet by 1.5 ms, at 7,000 writes and 45,000 reads a second. Two alternating runs of 8 s, on a busy machine:

| | Before | With it |
|---|---|---|
| Packets a second | 20,972; 18,765 | 12,411; 11,812 |
| The nodes' cores; the tunnel's | 1.86, 1.83; 0.51, 0.48 | 1.56, 1.54; 0.44, 0.43 |
| Write p50; p99, ms | 13.3, 13.3; 31.9, 24.7 | 12.0, 13.1; 27.9, 26.0 |
| Read p50; p99 | 6.5, 6.5; 18.7, 14.1 | 6.4, 7.0; 17.3, 17.3 |

On loopback, `BenchmarkSteadyLoad` and `BenchmarkClosedLoop` made as many sends as before, within the noise.
**The cost,** by arithmetic: on a long link whose packets are cheap, a busy client's mean request waits for a quarter of a trip, and at most 1 ms. A closed loop of 256 callers or more may lose a third of its rate at a trip of 4 ms.
