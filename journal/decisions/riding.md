# Fewer packets between busy clients and nodes

## The problem
[At full size](../measurements/full-on-six-cores.md) a write took 30 ms, where the floor's takes 14. Only 14 of those were spent between the leader's reading it and its answer. A read, which a node serves in 0.1 ms, took 15.6 against
the floor's 7.5, and **24.7 once there were 80 nodes** with the same load. So half of the gap lay between clients and nodes, and grew with the number of connections.

| Sends a second on one connection, by the rules | The floor, with its linger of 4 ms | Drover |
|---|---|---|
| From the client | 240, counted | 500: a turn took at most 2 ms, however many nodes there were |
| Answers to reads from memory | 240 for all answers | 500, one for each frame |
| Answers to writes | | About 400, one in most beats |
| Answers to reads that missed | | About 100, each from a timer's goroutine |

On those machines every packet passes a tunnel, and waits in its queue. [An earlier design](many-connections.md) had cured that, and [the rotation](client-sending.md) had dropped both of its parts. They are back, within the present rules.

## What was built
1. **Answers ride.** While a node keeps a beat, its loop leaves a connection alone for two beats after any send on it. A busy client's next frame nearly always comes sooner, and all answers leave together.
   Reads that missed go the same way, and need no timer. No flag from the client is needed, as it once was: a quiet connection has had no send, and a few callers meet no beat.
2. **A turn may take a round trip,** up to 8 ms. A step was already proportional to the open requests, up to 256 of them. It now goes on growing until eight steps take the mean trip, [or later two](longer-beats.md).
   So nothing changes under a trip of 2 ms, or for 256 callers who wait. With few nodes, sends stay half a trip apart, now up to 4 ms.

## Figures
Twelve machines of 4 cores with 45 GB, and 16 load processes on four machines, each of which sent to a node as often as one with 48 nodes would. All changed their setting every 4 s.
These are the medians of 30 to 32 seconds, in ms. Segments are a machine's, and include those of its tunnel, which go by bytes.

| | Write p50; p99 | Read p50; p99 | A node's segments a second | A load machine's |
|---|---|---|---|---|
| Neither | 9.9; 30.0 | 4.0; 12.0 | 99,969 | 120,063 |
| The first | 9.8; 35.4 | 3.5; 13.9 | 95,389 | 106,462 |
| Both | 9.6; 29.1 | 3.5; 11.8 | 96,307 | 105,864 |

**Riding saves a node about 4,000 packets a second, and a load machine 14,000.** We expected it to add a millisecond to a write, and the shorter queues made up for that. The p99s are within the noise.
**That run says nothing of the second part:** its hosts were quiet, and its turns hardly longer than before, to judge by the segments. It rests on the earlier design's figures, and on the floor's being best at 4 ms at full size.

`bench peak` on loopback, where neither acts, showed no difference beyond its noise with 1 to 16,384 callers (two runs each, on five cores of a crowded machine).

**The cost,** by arithmetic: where packets are cheap but trips long, a busy client's mean request waits for up to 4 ms, and its answer for up to two beats. A read that misses waits as long, where it waited 0.5 ms.

## Not built
- **One goroutine that reads all clients' sockets.** Go's scheduler takes 9% of a node, nearly all to wake a goroutine for each frame. Fewer frames save the same, with no second way to serve a connection.
- **Sparing the read that finds a socket empty,** which is half of all reads, and about 0.5% of a node. Go's poller forgets an event that came before the wait began.
