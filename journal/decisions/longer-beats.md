# Longer beats and longer turns

## The problem
A node with 60% of the load took nearly as much CPU as with all of it. **A quarter of its CPU goes by frames and rounds, and not by requests,** and less load makes those no fewer: trips get shorter, and with them the beat and clients' turns.
These are shares of a node's CPU on 4 cores, with about 8,000 frames from 16 clients and 1,000 rounds a second.

| | |
|---|---|
| Go's scheduler, mostly for clients' frames | 8.9% |
| System calls to read those and answer them | 5.6% |
| System calls on peers' sockets | 4.7% |
| The loop's sends to clients; starting syncs; tending the store | 1.2%; 0.8%; 1.0% |

The machine's tunnel and kernel take nearly as much again as the node.

## The trial
Twelve machines of 4 cores had 45 GB, and no moves. Sixteen load processes each sent to a node as often as a client with 48 nodes would. Every 3 s, all switched four settings, each independently of the others.
So each figure is over 80 to 88 seconds, with the other settings mixed. Latencies are the median second's, in ms, and a p99 is good to about 3%. Cores are good to 0.01 or 0.02. The floor's write p50 and p99 were 6.6 and 9.9.

| | Write p50 | Write p99 | Read p50 | Read p99 | A node's cores | Its machine's | Loops in a round |
|---|---|---|---|---|---|---|---|
| A client sends to a node about every 2 ms | 11.9 | 28.8 | 4.0 | 11.8 | 1.22 | 2.29 | 0.59 |
| **Every 4 ms** | 11.6 | **24.0** | 4.6 | 10.0 | 1.17 | 2.16 | 0.58 |
| A beat of a quarter of the probes' trip, which was 0.85 ms | 10.5 | 25.7 | 4.6 | 12.9 | 1.24 | 2.41 | 0.70 |
| Of half of it, which was 2.75 ms | 15.6 | 26.2 | 4.0 | 9.2 | **1.15** | **2.02** | **0.46** |

The other two settings were [spare processors](spare-processors.md) and [when to tend](tending-without-waiting.md).

## The choice
- **A busy client's turn may take two round trips,** where it took one. That is the second row, which is better in all but the median read. It changes nothing under a trip of 1 ms, or for up to 256 callers.
  By arithmetic, 512 callers who wait for reads from 48 nodes that are 2 ms away lose a quarter of their rate.
- **The beat is a third of the probes' trip.** Half of it frees 0.4 cores of a machine at the same p99, and it is a lack of CPU on the slowest machines that makes the tail. But it adds half to the median write.
  A third should make about 1.4 ms there, and so save three fifths as many rounds for 1.5 ms of the median. **That point itself was not measured.**
  A beat begins at the same trip of 3 ms, and with about as many writes in flight. It now lasts until the bare trip is under 1.4 ms, and not 1.8.

*Wrong guess:* that the beats were a part of the tail. Three times as long a beat moved the median by 5 ms, and the p99 not at all.
