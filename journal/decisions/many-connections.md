# A client with many busy connections

*These mechanisms have since been replaced by [one rule](client-sending.md).*

**The problem.** When the [full run](../measurements/full-size.md) grew from 48 nodes to 80, read p50 went from 4.1 ms to 7.0 and stayed there. Each
connection [kept its sends a round trip apart](sending.md), so a client's packets grew with the cluster.

**Kept,** in `transport`:
- **Turns** (`turns.go`). All of a process's client connections together send about 45 times in a round trip. With fewer than 45
  busy connections nothing changes. With more, the gap grows with their number, and if packets queue, up to 8 ms.
- **Answers to writes ride with the next reads',** if the client's frame says that it is waiting for turns (`itemCrowded`).

Neither acts on one machine, where there is no gap. Either alone gains little.

## The model
12 nodes of 6 cores and two load machines of 8, on cloud VMs with tunnels, at the full run's rates for each machine, with 1 GB of data. A
patch had each client open several connections to each node. With 48 and 84 of them, read p50 was 4.3 and 6.0 ms and a load machine sent
27,000 and 41,000 packets a second; the full run had 4.1 and 7.0, and 31,000 and 42,000. **The model has 12 machines at the far end, not 80.**

All processes changed design every second, in rotation. Times are in ms, and a p99 is the median of the seconds' own, which leaves out
[the network's pauses](paused-links.md). Only rows of one run compare: the same design varied by 1 ms from run to run.

| The shipped code, 10 s of each | Write p50 | p99 | Read p50 | p99 |
|---|---|---|---|---|
| 12 connections, before → now (19 s, on their own) | 5.2 → 5.1 | 8.6 → 8.4 | 2.3 → 2.3 | 4.6 → 4.8 |
| 48 | 6.3 → 6.3 | 10.0 → 10.1 | 3.0 → 3.0 | 5.9 → 5.8 |
| **84** | 8.1 → 7.1 | **14.4 → 12.2** | 4.6 → 3.6 | **9.9 → 7.5** |
| 144 | 9.4 → **10.5** | 16.4 → 16.1 | 5.8 → 4.8 | 11.8 → 10.6 |

Within that rotation 12 connections gave 8.6 → 9.6, probably because the second row came straight after 144 without turns. With 84, drafts gave a write p99 of
13.8 → 12.4, and **16.4 → 15.0** with 18 GB and three nodes draining and refilling. A client's sends fell from 36,500 a second to 27,100, and its bare
acknowledgements from 10,400 to 1,100. More connections still cost, since each request waits for its connection's turn.

**Where the time went.** Into the queue of the load machine's tunnel: the round trip was 2.9 ms, and is now 1.7, where the least is 0.8. An answer to a write
often left alone, between two batches of reads, and TCP acknowledges every second segment. So each cost two packets more.

## What lost
All with 84 connections; those without a hash were never committed. Each figure is beside that of its own run.

| Option | Write p99 | Read p99 | Against | |
|---|---|---|---|---|
| Turns without the ride | 13.8 | 9.0 | 13.9, 8.8 before | The answers filled the longer gaps |
| The ride without turns | 14.2 | 9.0 | 14.4, 9.6 before | |
| The ride, and each gap 1.5 times its own round trip | 14.8 | 8.8 | 13.1, 8.0 with turns | One connection's measure is noisy; turns pool them |
| The ride, and all connections sending at the same moments | 14.8 | 9.1 | The same | |
| 20 turns in the *least* round trip (`ee86265`) | 12.3 | 7.9 | 12.2, 8.0 by the usual one | As good, but needs a bound for distant nodes |
| 32 turns; 50 | 12.7; 12.2 | 8.7; 8.1 | 12.2, 8.0 with 40 | |
| The ride after any one frame of three (`ee86265`) | 13.1 | 8.2 | 12.4, 7.7 in the next row | At a tenth of the load and 36 connections, write p99 rose from 6.5 to 7.4 |
| The ride if frames usually have three (`89dcee7`) | 12.4 | 7.7 | 13.8, 9.4 before | Callers that wait for each answer batch too, and lost up to 14% of their rate. Now 1, 8, 16 and 256 of them lose none |

**Wrong guesses.**
- *Congestion control.* These machines use BBR, which paces. Cubic was no better, with moves (14.8 and 14.8) or without (16.5 and 16.2).
- *Peers.* During moves, gaps of 0.6 and 2 ms both gave a write p99 within 0.3 of 15.0. Asking for delayed acknowledgements after each read
  does halve a Raft link's bare ones, which `sending.md` did not find, but latency was no better (15.4).
- *The spacing feeds on itself.* It did not: the gap sat at its bound of three least round trips, and was too short.
- *The second connection, for large scans.* It carries next to nothing.

The nodes' rounds (`transport/metronome`) held nothing between these machines: both gauges read 0 on all 12, in one look under load.
