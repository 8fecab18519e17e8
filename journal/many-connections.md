# A client with many busy connections

**The problem.** When the [full run](full-size.md) grew from 48 nodes to 80, read p50 went from 4.1 ms to 7.0 and stayed there. Each
connection [kept its sends a round trip apart](sending.md), so a client's packets grew with the cluster.

**Kept,** in `transport`:
- **Turns** (`turns.go`). All of a process's client connections together send about 45 times in a round trip. With fewer than 45
  busy connections nothing changes. With more, the gap grows with their number, and if packets queue, up to 8 ms.
- **Answers to writes ride with the next reads'** (`inflow.go`), if the client's frames usually have three requests or more.

Neither acts on one machine, where there is no gap. Either alone gains little.

## The model
12 nodes of 6 cores and two load machines of 8, on cloud VMs with tunnels, at the full run's rates for each machine, with 1 GB of data. A
patch had each client open several connections to each node. With 48 and 84 of them, read p50 was 4.3 and 6.0 ms and a load machine sent
27,000 and 41,000 packets a second; the full run had 4.1 and 7.0, and 31,000 and 42,000. **The model has 12 machines at the far end, not 80.**

All processes changed design every second, in rotation. Times are in ms, and a p99 is the median of the seconds' own, which leaves out
[the network's pauses](paused-links.md). Only rows of one run compare: the same design varied by 1 ms from run to run.

| One run, 13 s of each | Write p50 | p99 | Read p50 | p99 | Round trip | A client's sends + bare acknowledgements, a second |
|---|---|---|---|---|---|---|
| 48 connections, before | 6.3 | 10.7 | 3.0 | 6.4 | 1.8 | 27,100 + 6,900 |
| Now | 6.2 | 10.4 | 2.8 | 6.1 | 1.7 | 27,400 + 3,400 |
| **84, before** | 7.7 | 13.8 | 4.2 | 9.4 | 2.9 | 36,500 + 10,400 |
| **Now** | 7.1 | 12.4 | 3.5 | 7.7 | 1.7 | 27,100 + 1,100 |
| 144, before | 9.1 | 17.8 | 5.5 | 13.8 | 4.0 | 53,600 + 15,200 |
| Now | **10.0** | 15.9 | 4.9 | 11.1 | 1.8 | 26,100 + 4,500 |

With 84 connections, 18 GB, and three nodes draining and refilling, write p99 went from 16.4 to 15.0. More connections still cost: at 12 it was 8.6.

**Where the time went.** Into the queue of the load machine's tunnel: the round trip was 2.9 ms where the least is 0.8. An answer to a write
often left alone, between two batches of reads, and TCP acknowledges every second segment. So each cost two packets more.

## What lost
All with 84 connections, and never committed. Each figure is beside that of its own run.

| Option | Write p99 | Read p99 | Against | |
|---|---|---|---|---|
| Turns without the ride | 13.8 | 9.0 | 13.9, 8.8 before | The answers filled the longer gaps |
| The ride without turns | 14.2 | 9.0 | 14.4, 9.6 before | |
| The ride, and each gap 1.5 times its own round trip | 14.8 | 8.8 | 13.1, 8.0 with turns | One connection's measure is noisy; turns pool them |
| The ride, and all connections sending at the same moments | 14.8 | 9.1 | The same | |
| 20 turns in the *least* round trip (`ee86265`) | 12.3 | 7.9 | 12.2, 8.0 by the usual one | As good, but needs a bound for distant nodes |
| 32 turns; 50 | 12.7; 12.2 | 8.7; 8.1 | 12.2, 8.0 with 40 | |
| The ride after any one frame of three (`ee86265`) | 13.1 | 8.2 | 12.4, 7.7 now | At a tenth of the load and 36 connections, write p99 was 7.4; before, 6.5; now, 6.6 |

**Wrong guesses.**
- *Congestion control.* These machines use BBR, which paces. Cubic was no better, with moves (14.8 and 14.8) or without (16.5 and 16.2).
- *Peers.* During moves, gaps of 0.6 and 2 ms both gave a write p99 within 0.3 of 15.0. Asking for delayed acknowledgements after each read
  does halve a Raft link's bare ones, which `sending.md` did not find, but latency was no better (15.4).
- *The spacing feeds on itself.* It did not: the gap sat at its bound of three least round trips, and was too short.
- *The second connection, for large scans.* It carries next to nothing.
