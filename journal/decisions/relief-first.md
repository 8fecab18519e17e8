# Which range moves first

**The question.** Operators add nodes because the old ones are busy. If ranges move in any order, half of the relief has come when half of the bytes have. Can it come sooner, at no cost in moves?

| | How a move is chosen, from 16 sampled ranges | Commit |
|---|---|---|
| In step | It keeps each node's requests, writes, bytes and leaders in proportion to its replicas | `3c99744` |
| **Relief first (kept)** | The same score, but traffic is wanted at once, and counts by the time that its move takes | `7193300` |

One score serves both. It is the fall in the two nodes' squared errors, where an error is what would be left if all further moves were of a *typical* range. If typical means average, traffic keeps in
step. If it means the median, the busy ranges go first and quiet ones make up the count. The typical range slides from the median to the average as the new node fills.

## On real nodes
`bench relief`: 6 → 10 nodes and 8,750 ranges, of which a fifth are small and take nine tenths of the requests. Every run took exactly the least number of moves, 10,500, failed no request and gave no wrong answer.

Both sides, alternately on one cloud VM of 8 cores, with 1 GB and a tenth of the rates. Both were built on `c18377b`, one with the score of `3c99744` put back.

| | [In step](../measurements/results/relief-light-in-step-1.json) | [Relief first](../measurements/results/relief-light-1.json) | [In step](../measurements/results/relief-light-in-step-2.json) | [Relief first](../measurements/results/relief-light-2.json) |
|---|---|---|---|---|
| Until the new nodes had half their requests, s | 45 | 8 | 46 | 7 |
| Nine tenths, s | 81 | 58 | 81 | 48 |
| Until even, s | 89 | 84 | 89 | 83 |
| Write p99 until even, ms | 44 | 12 | 11 | 6.4 |

With only 800 ranges the growth took 11 to 13 s, and half of the relief 3 and 4 s against 6 and 6. That misses the limit of a quarter: a node takes some seconds to join, and a new leader 2 s to measure its rate.

At full size, on 17 cores of one machine:

| | Limit | [Seed 1](../measurements/results/relief-1.json) | [Seed 2](../measurements/results/relief-2.json) | [Seed 3](../measurements/results/relief-3.json) |
|---|---|---|---|---|
| Commit | | `7193300` | `c18377b` | `95e1846` |
| Load before the join, s | | 60 | 120 | 60 |
| Watched after even, s | | 22 | 22 | 62 |
| The least busy node ÷ the mean, when even | 0.8 | 0.95 | 0.98 | 0.97 |
| The busiest | 1.2 | 1.08 | 1.01 | 1.03 |
| Until half of the relief, s | | 7 | 7 | 7 |
| Until nine tenths, s | | 12 | 47 | 12 |
| Until even, s | | 94 | 92 | 94 |
| Half of the relief ÷ until even | 0.25 | 0.07 | 0.08 | 0.07 |

Builds shared that machine's disk and host. Write p99 was 49 to 112 ms before the join and 156 to 210 ms after it, so these runs say nothing about latency.

## What went wrong on the way
- **Busy ranges first, all the way, overshoots.** A node that has all its requests must still take two thirds of its leaders, and even quiet ones bring some. With ranges all alike, new nodes ended 13% over.
  We first blamed the weights, and five settings of them changed nothing.
- **Counting on the quiet quartile** for the remaining moves left no room to steer, and a growth of 8 to 12 nodes then needed swaps. Sliding to the average mends that. The price is a pause at about 85% of the relief, which
  is why nine tenths take 12 s or 47. A slide that is twice as late ended at 0.77 of the mean in one mix.
- **Dividing by bytes takes the small ranges first,** and when sizes vary little the rest cannot make up for it: up to 1.24 times the least moves. Bytes now weigh more as the moves run out.
- **Three founders that fill 48 nodes under load** keep one range in sixteen, and cannot choose which. They ended with uneven bytes, and the swaps for those took the median node from 8 peers to 13. Such a giver now gives in step.

A cluster of over 12 nodes moves whole ranges ([placement.md](placement.md)), so leaders cannot run ahead of followers. If all ranges are alike, relief there comes in step.
If a fifth are small and busy, the model has half of it after 11% of the bytes.

**`grow` still takes the least moves.** At `1ca1220`, on the same VM with its 8,750 ranges, 1 GB and an eighth of its rates, [it was even](../measurements/results/relief-grow-light.json) after 89 s and
the least number of moves, and stayed so for a minute. Its new nodes had half their requests after 6 s, since leaders' replicas go first.
[One run at full size](../measurements/results/relief-grow-full.json), at `22ea534`, also took the least moves and stayed even, but only after 126 s, with a write p99 of 236 ms and a stall of 2.2 s.
The whole test suite was running on the same disk. We take that for the cause, but had no quiet run to show it.

## Does growth pay?
The goal is 1.5 times the highest rate that is held for 60 s with no failure and a write p99 of at most 30 ms. We tried once, on 6 and 10 cloud VMs of 4 cores and four for the load, with 8,750 ranges, 0.8 GB and no hot range.
The build was `5477b2b`, with a change that acts only on a hot range. [The steps](../measurements/results/growth-pays.jsonl), as percentages of `grow`'s rates:

| Nodes | 6 | 6 | 6 | 6 | 10 | 10 | 10 | 10 |
|---|---|---|---|---|---|---|---|---|
| Rate | 95 | 110 | 125 | 150 | 165 | 190 | 225 | 260 |
| Write p99, ms | 31.1 | 54 | 54 | 125 | 33 | 44 | 61 | 85 |

No request failed. **The goal is not shown as it is defined,** because no step on ten nodes was within 30 ms, and we ran no lower one. At equal p99, ten nodes carried about 1.7 times what six did.

The steps at 95 and 110 came last, after draining back to six. Those at 260 and 165 reported violations, through our own mistake: the second load began on the same keys before the first had ended.
The violations were in just the three parts that overlapped, and the two later steps had none. Before that, three probes of 15 s gave 25, 36 and about 135 ms at 120, 160 and 200. We gave up an earlier try on VMs of 2 cores, whose p99 was
30 ms at a fifth of `grow`'s rates.
