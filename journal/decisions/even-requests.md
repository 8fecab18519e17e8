# Even includes requests

**The problem.** An independent check grew 6 nodes to 8, with a table of small, busy records beside one of large, cold ones. Replicas, bytes and
leaders became even, and `status` said so. Each new node served about a quarter of an old one's reads.

**The cause.** The model cluster in `internal/placement` showed the same as soon as it had two tables. Load was one term in the score of a move, at an eighth of the
weight of bytes. Afterwards only a node *above* the mean could ask for a swap, and a swap of replicas had to shift 2% of a share, which is more than any one of many small ranges has.

## What the planner does now
**Two kinds of traffic replace the one figure for load.** *Requests* fall on a range's leader, and *writes* on every replica. A transfer of leadership changes only the
first, and moving a follower only the second, so evening out one cannot undo the other. The square root that damped high rates is gone, and so are the counts of fruitless searches.

**Traffic has a lasting part:** what a range has had, within a factor of two, for two minutes. A node is uneven only if both its present and its lasting requests are 20% off, on the same side.
Leaders are swapped for present requests, at 10% for 10 s. Replicas are swapped only for lasting traffic, at 18% for 75 s. Writes are evened too, at 20%, but are no part of "even".

**A range with over half of a node's share is left out.** Its node is too busy only without it, and too idle only with it.

`bench` reaches its own verdict from the list of ranges. It takes traffic to stay put if the range had at least half as much before the change.

## In the model
Requests on the least and the most busy node ÷ the mean, when first called even. Every growth here took exactly the least number of moves.

| Tables | 6 → 8, before | Now | 6 → 9 in zones, before | Now | 15 → 25, before | Now |
|---|---|---|---|---|---|---|
| All alike | 0.91 to 1.04 | 0.98 to 1.02 | 0.90 to 1.05 | 0.99 to 1.02 | 0.98 to 1.02 | 0.98 to 1.02 |
| A fifth small and busy | 0.43 to 1.33 | 0.98 to 1.01 | 0.40 to 1.31 | 0.99 to 1.01 | 0.88 to 1.08 | 0.97 to 1.03 |
| A fifth large and busy | 0.79 to 1.15 | 0.98 to 1.02 | 0.75 to 1.16 | 0.93 to 1.08 | 0.95 to 1.07 | 0.95 to 1.09 |
| 3% busy, in the middle | 0.76 to 1.16 | 0.89 to 1.11 | 0.83 to 1.15 | 0.95 to 1.03 | 0.77 to 1.20 | 0.90 to 1.16 |
| One read, one written, one cold | 0.51 to 1.94 | 0.96 to 1.03 | 0.42 to 1.42 | 0.93 to 1.10 | 0.67 to 1.48 | 0.91 to 1.05 |

"Before" is `7da2abb`, and "now" `1ca1220`.

- Of 600 random mixes of four tables, all got even and came to rest. In the 236 whose busiest range was under 35% of a share, every node ended within 20% with no range left out,
  in at most 1.05 times the least moves. The 297 with a range of over half a share took 1.04 times the least on average, and 78 of them over 1.05.
- Under hot spots that stay for 20 s to 3 min, none of 540 runs moved a replica after it was even. With a patience of 60 s, 5 did. The earlier planner did in 10 of 900.
- Following those spots takes 54 to 106 changes of leader in 5 min on 10 nodes, where it took about 220. On 80 nodes it takes about 1,600, where it took 1,000: idle nodes now ask too.
- 600 → 1,000 nodes with a million ranges takes the least moves, and 20 s in the planner where it took 17. The busiest node ends 3% over the mean load, where it ended 10% over.

[relief-first.md](relief-first.md) has the runs on real nodes.

## Fewer leaders beside a very hot range: built, and not kept
The node that leads `grow`'s hot range serves nearly twice the mean. `de75864` lowers its share of leaders to make up for that: from 875 to 132. Here it is against the planner without it, alternately on the same
10 cloud VMs of 4 cores, growing from 6 at `grow`'s rates with 1.5 GB. Times are in ms.

| | [Without](../measurements/results/outsize-plain-1.json) | [With](../measurements/results/outsize-spared-1.json) | [Without](../measurements/results/outsize-plain-2.json) | [With](../measurements/results/outsize-spared-2.json) |
|---|---|---|---|---|
| Write p99 in the 90 s of moves | 15.4 | 14.2 | 13.4 | 15.6 |
| The hot range's | 14.4 | 11.1 | 14.7 | 12.2 |
| The hot range's, in the next 27 s | 15.2 | 11.9 | 17.2 | 9.9 |

It takes a fifth or more off the hot range's own p99, and nothing that we could see off other writes. It also made 3 of 30 random mixes never get even, since several such nodes that share
ranges cannot all reach their shares. And its first version passed the hot range itself from node to node for ever. So `585f0b8` removes it. It is the thing to mend if the hot range's p99 is what misses.

In all four runs some healthy node was called slow and lost its leaders (see [slow-nodes.md](slow-nodes.md)). Two of them were therefore not even within 140 s.

## Left as it is
- A node with one range of 0.6 shares may serve up to 1.8 times the mean and be called even. With `split-by-load`, such a range is one that no key divides.
- Nothing has lasted in the first two minutes of a load, so `status` does not judge requests then. Moves already favour the busy ranges.
- If the nodes that lack requests can get them only from nearly full ones, the cluster stays uneven, and `moves` says that no range is free.
