# A refused connection ends support

## The problem
A killed node's ranges were silent for 1.3 to 2.3 s, although its machine says at once that nothing listens. At 70% of the peak that built a backlog which failed up to 21,000 reads.
The wait was a follower's promise not to vote for 1.2 s, on which leases rested. Since [reads left the loop](reads-leave-the-loop.md), no read rests on it.

## What else relied on the 1.2 s
We listed every use of the constant, and of a peer's being live, before changing anything.

| User | Does it need the time? |
|---|---|
| Reads, and reads after a write's deadline | No. A follower's word counts only in the epoch that it last named, and ending support ends the epoch |
| A backup's instant | No. It goes by ballots |
| Expiry's witnesses | No. They answer a heartbeat that left after the write arrived. A new leader waits only for voters that are live, so a known death shortens that wait too |
| The agreed clock | It asks whether a peer answers. A peer that is gone now counts as silent 1.2 s sooner, which is the careful side |
| Moves, splits, merges, heirs | They wait for a live peer, and give up sooner on one that is gone |
| **A node of 0.4.0 with `--reads lease`** | **Yes.** So nothing changes until the cluster's version is 0.5.0. `refusal-ends-an-old-lease` is the kept bug |
| A restarted node's wait before it votes | Left as it is. It also keeps a cluster that starts together from electing twice |

## The options
| Sign of death | Why not |
|---|---|
| A connection has ended | Any reset, or a connection that is replaced, would cost a node all its leaderships |
| A dial is refused | A firewall can refuse one direction, while the peer's heartbeats still arrive. Support would begin and end with each |
| Shorter heartbeats and support | It helps a pause and a cut too. But cloud hosts stop a machine for hundreds of milliseconds, and each stop would then cost elections |
| **No connection for heartbeats is left in either direction, and a new one is turned away** | Chosen. No heartbeat could renew the support anyway. A busy or distant node is silent, and never gives this sign |

Being turned away is a refusal, a node that answers that it is still starting, or a connection that ends during its handshake, as a proxy's does.
The sign may be wrong, and is treated so: the next heartbeat begins a new epoch, and one follower's mistake deposes nobody.

## Figures
`bench failover` with 4 nodes, 3,500 ranges, and 10,000 writes and 32,000 reads a second, on 13 cores of a busy machine. The figure is the time until every range that the node led has taken a write.

| | A kill | A kill of the hot range's leader | A pause; a cut |
|---|---|---|---|
| 0.4.0, by earlier runs | 1.3 to 2.3 s | | 1.3 s |
| Support ends at once | 0.26, with one stall of 1.02; idle, 1.05 to 1.1 | 1.04 | 1.39; 1.41 |
| **And forwarded requests end too** | **0.17, 0.15** | **0.15** | Not run again |

**Our wrong guess was that the election is all.** It took under 0.1 s from the start. But a client that cannot reach a leader asks a follower to forward its request, and it notices the death a few milliseconds before that follower does.
The forward then waited for its own timeout of a second, since only a *new* connection reported lost messages.

## Tests
A third of the simulator's seeds now report each kill, three in ten cut links, and some sound ones. The others draw what they drew before. The five scripts with `refusals` aim at single moments.

An independent check on real processes saw at most 0.30 s after a kill, and 1.40 after a pause or a cut. It found no wrong answer while live nodes were refused amid moves, expiry, transactions, merges and backups, nor beside nodes of 0.4.0 with leases.

## What it costs
A live node whose connections are all reset and then refused for 300 ms, as when a sidecar restarts, now loses its leaderships. Twelve seconds of such blips gave 156 elections, where there had been none.
No call failed, and the longest silence was 0.54 s against 0.75. Plain resets gave none, and resets of 2% of the packets 25 against 14, in one run each.
