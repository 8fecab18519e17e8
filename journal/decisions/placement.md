# Placement: any three nodes, or few peers

**The question.** A node batches by peer and beats with every peer, so few peers should be cheaper. But its repairs,
its leaders and its hot spots then fall on few nodes.

**Kept: few peers.** Any three nodes is `c72d67d`. In a cluster of over 12, a range's three replicas move together, to
nodes that already share ranges ([planner.md](planner.md)), and every move for balance prefers the range that makes the
fewest new peers. There is no table of copysets: the sets are read off the ranges, so a new planner needs no memory. That did not survive real failures, and [a list](listed-copysets.md) came later.

## On 25 machines
Cloud VMs of 6 cores, at the `full` run's rates for each starting node, with the hot range and every answer checked.
[sending.md](sending.md) describes them. The two runs of a pair followed each other on the same VMs. Times are in ms.

| 15 → 25 nodes, 21,870 ranges, 15 GB | Few, `599c48e`+ | Any | Few, `aaa4a40` | Any |
|---|---|---|---|---|
| Write p99 before | 32.6 (note) | 36.9 | 21.9 | 27.6 |
| During | 33.0 | 38.7 | 17.8 | 27.5 |
| After | 19.8 | 26.9 | 18.2 | 31.0 |
| Write p50; read p99, during | 10.0; 9.1 | 10.8; 11.0 | 7.6; 7.5 | 9.8; 9.6 |
| Until even, s | 38 | 49 | 78 | 78 |
| Moves ÷ the least | 1.001 | 1.000 | 1.009 | 1.000 |
| Peers after: median; as weighed by ranges shared | 15; 5.4 | 24; 23 | 11; 5.6 | 24; 23 |
| A node's packets out, a second, during | 13,800 | 20,600 | 13,800 | 20,800 |

No request failed and no answer was wrong. "Before" was 44 s, and "after" 20 s while replicas were being compared.
`599c48e`+ has the spacer on peers' links too; moves were paced differently at `aaa4a40`. (Note: one of the five load
machines lost 3 of its 8 cores to its host, and is left out of that column. With it, p99 was 47.1 before and 41.0 during.)

An earlier pair, on 25 nodes that did not grow, sending at once: write p50 and p99 were 13.2 and 48 with few peers, and
21.0 and 159 with any. One slow VM was saturated in the second, so the p99 says little.

## In the model
48 nodes and about 14,000 ranges. Peers are the least, the median and the most.

| | Any three | Few, before `2c710c0` | Few, now |
|---|---|---|---|
| Founded on three nodes | 47, 47, 47 | 2, 7, 11 | 6, 7, 16 |
| Grown to 80 at once | 43, 78, 79 | 2, 8, 16 | 6, 9, 16 |
| Or to 72, three at a time | 62, 71, 71 | 18, 31, 70 | 10, 16, 28 |
| Or to 60, one at a time | 57, 59, 59 | 14, 19, 59 | 10, 16, 34 |
| Moves in that last case | 9,280 | 9,280 | 9,486 |
| Busiest node's load when founded | +3% | +9% | +9% |
| A dead node (of 9,000 ranges): nodes that send; the busiest one's part | 47; 4% | | 8 to 22; 23 to 28% |

48 → 80 with 70,000 ranges takes exactly the least number of moves. So does 600 → 1,000 with a million, in 17 s of
planning, and leaves a median of 6 peers and at most 15.

- **The founders were an island.** They only ever gave whole ranges away, so each kept two peers, and one of them plans.
  A node that shares most of its ranges with one peer now keeps its replica when the other two leave.
- **That first doubled everyone's peers.** We blamed the choice of the second replica, and a search changed nothing. The
  cause was the senders' windows: while the good ranges' leaders were busy, only bad ranges could go. Now it waits.
- **The bound is soft.** A node that joins alone must take from nearly every node if moves are to be the least, and swaps
  for bytes pair any two nodes: 120 such moves took the median from 7 to 16. Those peers share few ranges and cost only
  beats. Nothing moves just to be rid of them, so an old cluster's beats will grow.
- **Repair has a quarter of its work on one sender,** which would be the limit with large ranges. It was not timed on
  real machines.

## What only many machines showed
The first run on 25 nodes had a write p50 of 16 and a p99 of 103 ms. With spaced sends and these changes it had 10 and 28.
[rehearsal.md](../measurements/rehearsal.md) has the latest figures. The changes were made together, so their shares are not known.

- **Neighbours were on the same nodes.** Splits inherit their parent's nodes, and only a bulk split's first stage, 2 parts
  a node, ever moved. A hot stretch of keys fell on one leader, whose writes then took 180 ms. That stage is now 100 parts
  a node (`979dec6`), which costs 3 s.
- **The slowest machine is the p99.** For the same load, loops were 53 to 97% busy. One VM stayed saturated for a minute,
  and 77,000 requests failed; we first blamed the client's window, which was only doing its job. A node whose median
  write is twice its peers', and 8 ms more, now gives up a tenth of its leaders each second, up to 60%, and takes them
  back slowly (`5db0990`). It shows as slow, so `bench` leaves it out of "even" meanwhile. A preload sets this off too, and
  it was never run side by side with its absence.
- **Needless swaps for bytes,** which also made every node a peer of every other. 1,838 came from the estimates of busy
  ranges, which swell after a preload until they are scanned (`a8534e6`), and 3,972 from a preload that fills ranges in
  key order (`aaa4a40`).
