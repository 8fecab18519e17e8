# Sending in rounds when CPU is short

*These mechanisms have since been replaced by [one rule](client-sending.md).*

**The problem.** Through the [Redis door](redis-door.md), `grow`'s write p99 went from 17 ms to 93, and on a bad day to 287. Ten nodes
sent 510,000 segments a second, where the native client makes them send 310,000: a door splits each batch that it reads among nine
leaders. Queues here batch by themselves, but only once the machine is full, and by then each of a request's eight or so wake-ups
waits milliseconds for a core. So the batching came too late.

## What was tried
Each node held its sends, and made them all on a tick of the wall clock. Ten nodes at a steady load through the door, the
setting changed every second; the median second, in ms. Rows between blank lines are from one run.

| Held | Tick | The nodes' cores | Write p50 | p99 |
|---|---|---|---|---|
| Nothing | | 19.7 | 3.5 | 11.7 |
| Requests, Raft and replies | 2 ms | **14.6** | 8.1 | 14.1 |
| | | | | |
| Nothing | | 19.9 | 4.0 | 13.8 |
| Forwarded requests | 1 ms | 19.6 | 4.7 | 12.0 |
| Forwarded requests | 2 ms | 19.0 | 4.8 | **10.8** |
| Raft | 2 ms | 19.3 | 6.4 | 13.4 |
| Both | 2 ms | 17.0 | 7.0 | 13.3 |
| Both, each node at its own phase | 2 ms | 18.4 | 7.6 | 15.0 |

- Holding forwarded requests is nearly free: writes that arrive together make Raft's messages leave together too.
- A common phase matters, since one wake-up then serves several peers. Ticks of 3 ms were no better than 2.
- With cores to spare, holding only costs: six nodes went from a p99 of 6.8 to 11.4 through the door, and from 6.3 to 7.5 natively.

**A fixed tick would have met the Must.** With everything held for 2 ms, a `grow` of 2 GB gave 16.3 ms before and 19.8 during,
a ratio of 1.21. But it gets there by making "before" twice as slow, and it would give a lone caller 2 ms for 0.2. We did not keep it.

## What was kept
`transport/metronome` holds nothing until it sees a shortage, and its evidence is its own lateness: the share of its ticks that
come over 0.5 ms late. That was 3 to 4% with six nodes, and about 20% with ten and moves. From 5% it holds forwarded requests, and from
14% Raft's messages too. Go's own scheduling latency told the two cases apart less well (45 µs against 100), and rose with the bursts
that ticks make. Connections that have a [spacer](sending.md)'s gap are left to it, so between our VMs it does nothing.

`grow --short --door redis` on 32 cores, the commits in turns; write p99 before → during:

| Seed | `5f0c405` | `ea08845`, with the metronome |
|---|---|---|
| 701 | 130 → collapsed, with 19.7 million requests failed | 35.8 → 154 |
| 702 | 33.5 → 104 | 15.4 → 37.6 |
| 703 | 24.4 → 230 | 22.8 → 65.3 |

It saved about a core. **These runs do not prove the rest of the gain:** p99 ranks exactly as the time that the host kept the
machine's cores from it, and that was less in each of the later commit's runs.

At half the size and load (`--scale 0.5`, seeds 901 to 903) it gained nothing, and may have lost a little. Without it p99 went 47.1 → 19.5
(on a starved machine), 7.2 → 10.2 and 6.6 → 9.5; with it, at `f7247c6`, 7.8 → 13.6, 6.6 → 9.3 and 6.3 → 11.8. The nodes took 20 cores there
too, so it may start to hold sooner than it should. It stays for what it does when the machine is really full.

**The cost.** Three nodes and three `redis-benchmark`s saturating 8 cores, three turns each: 300 connections made 112,000 GETs a second
for 133,000, and pipelines 242,000 for 288,000. SETs, 51 plain connections, and all five loads on 4 cores were within 10%.

## Why the 1.5x is still missed
The machine gives the nodes and the load about 25 cores between them; its kernel keeps four or five idle even with threads waiting.
Natively they need about 22 while moving, and the door adds 3 to 4. And the same work took from 11.7 to 17.3 cores within half an hour, as the
host's other tenants came and went. What is left is flat. Of a node's CPU, reading and routing commands is 15%, reading other nodes'
answers 10%, the loop 22%, reads 10%, system calls 20% (partly within those), and no function of ours is above 4%.

Not built: one connection for a pair of nodes' requests, replies and Raft messages, which would cut a round's sends by up to two thirds.

*Wrong guesses:* that the one goroutine which makes a round's sends is itself a source of the tail (waking each connection's own
writer instead changed nothing), and that ticks would cut context switches (they stayed above 300,000 a second, mostly Go's scheduler
looking for work).
