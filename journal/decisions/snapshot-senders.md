# Who sends a move's snapshot

**The question.** A snapshot is valid whoever sends it, and the leader is the busiest replica of its range. In `flood` the latency that moves add falls on the senders.
So should a follower send?

## Two designs
1. **The leader sends,** as it always did. The planner counts a move against the windows of both the leader and the replica that leaves.
2. **The replica that leaves sends** (`441aaa2`, removed in `ae7f287`). It is a follower in two moves of three. It starts when it applies the entry that adds the learner, and tells the
   leader four times a second that it is sending. After 2 s without that news, the leader sends instead. Only moves for balance went this way.
   We chose this follower because every old node then sends the same amount, and new nodes send nothing.

## Small ranges
`grow` with 3 nodes growing to 5 at a quarter of the load, on each of two cloud VMs of 8 cores, in the orders source, leader, leader, source and the reverse. The code around both was `5477b2b`.
All eight runs were even after 46 or 47 s.

| | VM A, leader | VM A, source | VM B, leader | VM B, source |
|---|---|---|---|---|
| Write p99 before, ms | 3.6, 3.5 | 4.5, 3.3 | 11.1, 6.7 | 7.2, 31.2 |
| **Write p99 during, ms** | **7.9, 5.5** | 8.1, 8.7 | **14.0, 12.1** | 26.4, 13.2 |
| An old node's cores during | 0.78, 0.74 | 0.82, 0.83 | 0.82, 0.85 | 0.87, 0.87 |

A node keeps in its row cache only the ranges that it leads. So a leader takes a snapshot's values from there, and a follower has to fetch each from Pebble. The latencies are noisy, but the CPU agrees in all four pairs.

## Large ranges
`flood` on the same ten VMs, one run each, at a steady 80 MiB a second. Its data is four times its memory, so the row cache helps neither design.

| | Leader, `c62d416` | Source, on a build just before `31ebe43` |
|---|---|---|
| Write p99 before, ms | 13.0 | 17.2 |
| Write p99 during, ms | 17.8 | 17.0 |
| Write p50 during, ms | 5.8 | 5.9 |
| MB/s into a new node | 79.4 | 83.5 |
| MB/s out of each old node | 39 to 52 | 53 to 57 |
| MB/s out of each new node | 9 to 14 | 0 |

The run with the source also lost a node afterwards, to [a fault that has nothing to do with senders](../measurements/cost-of-moves.md#a-node-that-outgrew-its-memory).

## Decision
**The leader sends.** The source was 5% faster with large ranges, because no receiver waited for a busy sender. But it was dearer with small ones, and latency comes before speed. It also needs
a message and a fallback of its own, and it would make a slow node send its whole share, where a slow node soon leads nothing.

*Our wrong guess* was that sparing leaders would spare anybody. Every old node leads a third of its replicas, so the work lands on the same nodes either way. Followers would matter where a
leader is in another zone than the receiver and traffic between zones is dear. That was not built.

## Having the new leader send
In a large cluster all three replicas of a range move, one after another, and whoever leads sends. The leader's turn comes at random, so old nodes send two thirds of the bytes.
If it always went first they would send one third, just when they are busiest. Two ways were tried in the planner's model, 24 → 40 nodes with 17,520 ranges, each acting only while the target used less CPU than the source.
They are the commits "Try preferring ranges whose leader moves first" and "Try moving a chosen range's leader first".

| | Old nodes' part of the first quarter's snapshots | Changes of leader ÷ the least | Most leaders that a node had beyond a third of its replicas |
|---|---|---|---|
| As it is | 0.65 to 0.67 | 1.01 | 4 to 24 |
| Prefer such ranges, weakly | 0.47 to 0.64 | 1.02 | 20 to 30 |
| Prefer them to all else | 0.42 | 1.07 | 88 to 131 |
| Choose as before, and put the leader's move first if its target's docket has room | 0.50 to 0.52 | 1.01 | 13 to 34 |

**Neither is kept.** By the profiles of cloud machines the last would spare an old node about 0.07 cores of 3.5, and give half as much again to each new one, which after ten or twenty seconds is the busier.
