# A beat where peers are slow to answer

## The problem
On machines of 4 cores a node sent 10,200 packets a second, where [the floor](../measurements/quarter-with-cheap-reads.md) sends the same bytes in 2,200. The network's tunnel and softirq took another 0.6 cores beside the node's 1.5.
A round began on any input, at most every 200 µs, and sent on every connection that had anything.

An earlier trial on `d3f6937f` (three nodes, 16 clients, CPU without storage) promised much:

| | µs a request | Packets a second | Write p50; p99, ms |
|---|---|---|---|
| As it was | 27.0 | 60,000 | 2.3; 6.0 |
| A beat of 1 ms | 24.0 | 39,000 | 4.8; 7.4 |
| And clients served on the loop | 18.9 | 28,000 | 5.5; 7.9 |
| And plain writes without a replica's duties | 18.1 | 28,000 | 5.3; 9.1 |

It also halved the writes of 16 callers who wait, unless all nodes tried doing without now and then, together by the wall clock. And it gained nothing through the Redis port.

## What we built
Commit `9cf1dff3` has all the parts, with a setting that changes every 2 s within one run. So each meets the same noise.

- **A beat.** Rounds come at fixed times, and each may start a sync.
- **Streams on the loop.** Requests that another node's Redis port passes on are served in the round that reads them.
- **Sockets on the loop.** A client's socket leaves Go's poller for the loop's, so its input wakes no thread. Go gives up a descriptor only by closing it, so that took a duplicate, and a new file to hand it back.

For both, the loop runs the connection's own code, and gives it back to its goroutine before anything that may wait. The earlier trial used coroutines for that, where one forgotten wait stops the node.
Stopping between two items of a frame needs only the frame and a position.

## Figures
`grow` at full size on a quiet machine of 32 cores, before the moves. Each row is 16 to 18 seconds. CPU is µs a request, with storage. Times are the median second's, in ms.

| Beat | On the loop | Go client: CPU | Write p50; p99 | Read p50 | Redis port: CPU | Write p50; p99 | Read p50 |
|---|---|---|---|---|---|---|---|
| None | Nothing | 36.1 | 3.2; 6.2 | 1.1 | 58.9 | 8.1; 12.8 | 4.7 |
| None | **Streams** | 35.5 | 3.3; 6.1 | 1.2 | **48.4** | 8.6; 14.4 | 5.2 |
| None | Sockets too | 31.5 | 3.6; 8.3 | 1.6 | 46.6 | 8.7; 14.2 | 5.3 |
| 0.5 ms | Nothing | 32.7 | 4.2; 7.3 | 1.2 | 56.1 | 9.2; 14.6 | 5.3 |
| 0.5 ms | Sockets too | 30.4 | 4.7; 9.3 | 1.9 | 46.2 | 10.0; 17.0 | 6.1 |
| 1 ms | Sockets too | 27.6 | 6.5; 11.3 | 2.4 | 46.1 | 11.8; 20.0 | 7.3 |
| 2 ms | Sockets too | 27.2 | 10.1; 15.2 | 3.6 | 41.6 | 16.1; 25.0 | 9.8 |

With the usual gap between syncs left in, the fifth row had 32.0 µs and a p99 of 10.8.

[On 12 to 20 real machines](../measurements/beats-on-real-machines.md), during the moves:

| Beat | On the loop | The node's cores; the network's | Packets a second | Write p50; p99 | Read p50 |
|---|---|---|---|---|---|
| None | Nothing | 1.30; 0.62 | 9,900 | 20.9; 142 | 8.7 |
| **2 ms** | **Nothing** | **1.14; 0.53** | **7,100** | **22.2; 124** | **8.0** |
| 2 ms | Sockets | 1.13; 0.49 | 6,300 | 25.1; 154 | 11.6 |
| 4 ms | Sockets | 1.07; 0.43 | 4,700 | 29.4; 148 | 13.4 |

That run was too noisy to rank its p99s. Before the join the same beat saved only 0.07 and 0.05 cores.

## The choice
**Where CPU is plentiful, every step costs write p99,** which is the main job's number. So there is no beat there, although it would bring `grow` nearer to its target for CPU. On real machines a beat of 2 ms saves a tenth of the CPU for about a millisecond or two.

| When to keep a beat | |
|---|---|
| From some rate of writes | 16 callers who wait make as many writes as `grow` gives a node, and lose half of them |
| The same, with trials | It needs clocks that agree, and still keeps a beat in `grow`. One node's trial alone shows too little: its own beat delays only a part of each caller's writes |
| If clients say that their callers do not wait | The spread of a client's count of open calls should tell. But answers come in bunches, and a pool of Redis connections looks like callers who wait. Not built |
| Half of TCP's round trip | Between a cloud's zones it would add milliseconds to save CPU that nobody lacks |
| **A quarter of the probes' round trip, from 3 ms** | Chosen. Probes wait in both nodes' queues, so their time grows with dear packets and with any lack of CPU, a host's theft included. A node that only follows has them too |

The beat lengthens the trip that it follows, by about 1.6 beats. So it settles at the bare trip ÷ 2.4, and ends once that is under 1.8 ms. It is kept only while 16 messages gather in it, which by Little's law takes over 30 writes in flight.
More callers than that who wait, on such links, can lose up to a third of their rate. That is computed, and was not measured.

**Streams stay on the loop, always.** They save the Redis port 18%, and replace the loop's giving way to their goroutines.

**Sockets lost,** and commit `14385362` has them finished, with tests and a guard against a loop that is held up. We had expected them to be the larger gain, as in the earlier trial.
But that was made while reads had leases and 16 clients, and the loop is now the busiest thread: it was in a round for 74% of the time on one machine, and 90% on real ones. Whatever is added to it delays every write, and reads then wait for writes.
They are worth another trial once the loop has half its work, and with a thousand quiet clients, which was not run.

**Not kept either:** 4 ms between a client's sends (`92cfd4ca`), which saves the client a third of its packets and the nodes nothing.
**Not built:** plain writes without duties. They gained 1 µs, as a third path beside the steady one and Raft's, which a table of calm replicas is to replace.

## Callers who wait
Commit `14385362` beside the one before it, three times each in turns on 32 cores. These are the medians, in requests a second. The Go client's rows are `bench peak --short`, and the others `redis-benchmark` with values of 1 KB against three nodes of 4 cores.

| | Before | With the beat's rule, and streams on the loop |
|---|---|---|
| Go client, writes of 1; 16; 64; 16,384 callers | 1,015; 8,346; 23,106; 358,739 | 1,075; 8,687; 24,429; 361,242 |
| Redis, 1 caller: `SET`; `GET` | 1,081; 2,654 | 1,171; 2,461, with a lower p50 |
| 16 callers | 8,133; 18,433 | 8,724; 21,167 |
| 768 callers | 85,038; 151,840 | 87,528; 172,451 |
| 192 pipelines of 32 | 208,678; 532,133 | **188,405; 453,623** |

Deep pipelines lost 10 and 15%, probably since one thread then served what several had. So a round now serves 128 items of streams where it served 512, and leaves the rest to their goroutines.

The same runs showed that 16 callers who read took 0.8 ms each, against 0.2 for one. Their eight clients were taken for a crowd, and left their reads to the leaders. A client that has 200 questions a second for a node now goes on asking.
On six cores that took them from 21,000 reads a second to 39,000, in one run each.
