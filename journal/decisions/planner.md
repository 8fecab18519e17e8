# The planner

The weighing of load below has been replaced: see [even-requests.md](even-requests.md) and [relief-first.md](relief-first.md).

The figures here come from the model cluster in `internal/placement`'s tests, where every step of a move takes 100 ms.
They count moves and CPU. They say nothing about how fast real nodes move data.

## The shape
The planner keeps totals for each node as they will be when everything in flight is done, and compares them with shares.
Replicas go only from nodes above their share to nodes below, so the number of moves is the least possible. Bytes, load
and leaders are evened by *which* range goes: the best of 16 sampled, scored by how much it lowers the two nodes' squared
errors. Nothing is sorted or scanned. What is left over is put right by swaps, which leave the counts alone.

| Growth | Moves ÷ least | Leader changes ÷ least | Worst node: bytes, leaders, load | Time in the planner |
|---|---|---|---|---|
| 6 → 10, 8,750 ranges | 1.0000 | 1.000 | 0.0%, 0.0%, +0.6% | |
| 48 → 80, 70,000 ranges | 1.0000 | 1.006 | 0.4%, 0.0%, +2.7% | 1.0 s |
| 600 → 1,000, 1,000,000 ranges | 1.0000 | 1.05 | 0.1%, 0.1%, +9.7% | 20 s |

The time includes taking in the report of every step. With nothing to do, `Plan` took 4 µs at 80 nodes and 49 µs at
1,000. On real processes, 6 → 10 with 2,000 ranges took exactly the least, 2,400 moves.
`go test -bench . ./internal/placement` repeats the last two rows.

## Few peers
A node batches by peer, and the floor used a third less CPU with 6 peers than with 47. At 48 → 80:

| | Peers before (median) | After (median, most) | Busiest node's load |
|---|---|---|---|
| Each replica goes to whichever node lacks most | 47 | 79, 79 | +1.7% |
| A range's three replicas go together, to new nodes that already share ranges | 8 | 8, 17 | +2.7% |

Both take 84,000 moves, so we move whole ranges, one replica at a time. All three moves are promised at the start;
otherwise the ranges under way when the shares fill would be left straddling old and new nodes. Up to 12 nodes, or with
fewer than 6 joining, replicas go singly. The price: a failed node's leaders and repairs fall on about 8 peers, and
leaders must be relayed along chains to get further. Without the relay, a node back from an outage stayed at 159 leaders
of its 208. [placement.md](placement.md) has the gain on real machines, and later changes.

## Not oscillating
- Counts: balancing starts 3% off and runs to the share itself. Each step lowers the sum of squared errors.
- For 6 s after a join, a node is filled to half its share at most, in case more are joining. That costs a large growth
  no time, as it takes longer than that to get half way.
- A silent node keeps its share, and a slow one keeps it for 30 s.
- Bytes must be off by 4.5%, and by more than the largest range; then all nodes are brought within 1.5%. That must last
  5 s in which their total held steady, or else 30 s: on a real cluster, loading data caused 35 needless moves.
- Load must be 10% over for 10 s to swap leaders, and 20% over for a minute to swap replicas, of ranges that have been
  as busy for two. That may not make bytes uneven. Rates above 2,000/s count as their square root, and a node that finds no swap bears
  its load until it grows. These thresholds, and a write's weight (3 reads on each replica, 2 more on the leader), are
  estimates and have not been tuned.

## At rest after even
`bench chase` went on swapping replicas. We suspected its moving hot spots, but the model showed that it was bytes: the
three nodes with the 256 MB range were far over their share, and made up for it half a megabyte at a time.

| | Before | After |
|---|---|---|
| `chase --before 60s --linger 4m`, seed 1, one run each on a VM: moves until even (3 are asked for); in the next 5 min | 10; 16 | 3; 0 |
| The model of `chase`, 12 runs: moves in the 5 min after even | 116 to 126 | 0 |

At `2c757f4`, on a VM that they shared with tests, `chase` again took 3 moves and `grow --scale 0.05` the least, 120, and
neither moved anything in the next 5 min. That `grow` was first even after 11 s but stayed so only from 46 s, with no move in
between; why is not known. `grow` at full size has not been watched for 5 min.

`TestMovingHotSpotsCauseNoMoves` has spots that stay for 20 s, 1 min or 3 min. With 100 seeds in place of its 4, 890 of 900
runs move nothing after even. Eight swap once for load, after 2,400 moves. Two swap twice, after 120 moves, which is over 1%;
their spots stay 3 min. Making the node wait two minutes as well left only 1 of the 900, but then 10 of 20,000 random
clusters were still swapping after three. Leaders do follow the spots, with up to two changes a second on 10 nodes.

**A node that was slow gets its leaders back after about 35 s, and that is kept:** 20 s without a slow sync, and 15 s more.
Waiting costs the others of 6 nodes a fifth more leaders. Being wrong costs a sixth of all writes a slow disk for the
two reports that it takes to notice, each time that the disk relapses. This is a judgement, and was not measured.

## Outsize ranges stay put
At 80 nodes the hot range was swapped every 30 to 60 s ([full-size.md](../measurements/full-size.md)). One replica of it counts as 27% of a
mean node, so whoever had it was over the trigger, and some node was always idle enough, for the moment, to make a swap look
good. A range whose replica alone is over 10% of the mean load now moves for load only if its node has two such. In the model,
48 → 80 with that workload, 39 of 40 seeds had moved 2 to 14 replicas in the 5 min after even; now none moves any.
The model also had to report every range now and then, as real noise does: a rate held over a change of leader stayed for ever.

## What went wrong
- 6 → 10 changed leaders 7,475 times where 3,500 would do. Leader shares follow replicas, but were worked out before
  each batch of moves, so every batch looked like a surplus and was handed back. We first blamed the score's weights,
  and changing them did nothing.
- Scoring a whole-range move by its first replica alone left the busiest node 20% over at 80 nodes and 27% at 1,000.
- With uneven zones, a node can be a replica over while no range of its may go to any node that is under. Random
  clusters found this; such a node now trades along a chain. They also found nodes with two ranges whose bytes only a
  one-way move could even.
- Two seeds in 6,000 never came to rest: a swap for load carried a leadership one way, evening the leaders sent a busy
  one after it, and the swap was undone. Such a swap now keeps the number of leaders. 20,000 seeds converge and come to
  rest; the tests run those two and the first 100.

## Left out
The system range is repaired and drained, but not balanced or counted in shares: moving its leader restarts the planner.
A range keeps a slow leader until its move ends. Nodes are taken to be of one size, though one that falls behind leads less. Ranges do not move only to cut peers,
so growing a large cluster a node or two at a time gives those nodes many.
