# Sending: at once, or spaced by the round trip

*These mechanisms have since been replaced by [one rule](client-sending.md).*

**The problem.** On one machine the floor is fastest when it sends at once, and on 48 a linger of 2 ms halved its latency.
No fixed linger suits both, and we did not want a knob.

**Kept:** a busy connection keeps its sends a round trip apart (`transport.spacer`), between peers and at both ends of a
client's connection. The gap is the kernel's smoothed round trip, but at most three times its least, and at most 3 ms.
Under 0.2 ms there is none. A connection that sends no faster than it is answered never waits, and beats never do.
Sending at once is `2c710c0`; with only clients spaced, `d6f2af9`.

## On 25 machines
25 cloud VMs of 6 cores and 5 of 8 for the load, at the `full` run's rates for each node: 208,000 writes and 781,000
reads a second. Their network goes through tunnels that take about a core of each node, so a packet is dearer than on
real hardware; the round trip is 0.6 to 1 ms at least and about 2 under load. Within one run, all machines switched
design every 5 s, in rotation, and the first second of each turn is left out. Times are in ms.

| 24 to 28 s of each, at `599c48e` with the spacer | Write p50 | p99 | Read p50 | p99 | A node's packets out, a second | Its cores, tunnels included |
|---|---|---|---|---|---|---|
| At once | 11.8 | 37.9 | 5.2 | 13.7 | 23,300 | 3.42 |
| Clients' connections spaced | 10.2 | 29.8 | 3.7 | 9.9 | 17,600 | 3.43 |
| And peers', by half the gap | 10.1 | 29.4 | 3.5 | 10.0 | 15,300 | 3.40 |
| **And peers', by the whole gap** | 10.3 | 28.0 | 3.5 | 9.5 | 12,200 | 3.27 |
| The same, and clients' gap half as long again | 10.8 | 26.5 | 3.8 | 9.7 | 11,600 | 3.23 |
| The floor just before, 2 ms and 6 peers (five loads) | 7.3-8.3 | 13.0-14.9 | 3.9-4.9 | 7.5-10.2 | | |

"At once" includes the client's older pacer, which waits up to 1 ms for an answer. The last two designs are within the
noise of each other, and a gap longer than the round trip would hold up a caller that waits for each answer.

**We had the wrong link.** The question was about peers, and nearly all the gain is on clients' connections, which carry
five requests for each write. With few peers a peer's link is batched well already: spacing it halves its sends (7,900 to
4,100 a second) and saves 0.15 cores, but hardly shows in latency.

## Tried first
Earlier builds on other VMs, 12 to 16 s of each. Saturated loops made p99 mostly noise, so these are medians: write, read.

| | First run, few peers | Second, any three nodes | Third, few peers |
|---|---|---|---|
| At once | 15.8, 8.1 | 21.0, 8.4 | 13.2, 6.8 |
| Peers: Nagle's algorithm | 23.3, 7.9 | | |
| Peers: delayed acknowledgements | 16.1, 8.3 | | |
| Peers: a fixed 1 ms; 2 ms | 16.1, 7.9; 16.6, 8.0 | | |
| Peers: half a round trip | 16.3, 7.9 | 20.0, 8.3 | 13.2, 6.7 |
| Clients: a fixed 2 ms | 12.0, 5.5 | | |
| Clients: half a round trip | | 18.2, 6.3 | 10.5, 4.9 |
| Clients a whole one; replies and peers, half | | 16.5, 5.2 | 9.9, 3.9 |
| Fixed: clients and peers 2 ms, replies 1 ms | | 16.6, 5.0 | 10.8, 4.0 |

Nagle's algorithm looked like the same idea for free, but the round trip rose to 11 ms. Asking for delayed
acknowledgements, to be rid of the bare ones that a one-way link draws, saved no packets.

## On one machine
There is no gap. In a small `grow` on four busy cores, peers' smoothed round trip was 0.48 ms, since it includes the
wait for the reader to be scheduled, and that alone would have started a linger. Three times the least was 8 µs. That is
the reason for the bound. A fast network, with a least round trip under 70 µs, gets no gap either; we had none to try.
macOS does not report the least round trip, and always sends at once.

With more than about 45 busy connections a gap for each is not enough: see [many-connections.md](many-connections.md).
