# Copysets are listed, and a range that is on none is mended

## The problem
[Few peers](placement.md) held in a model in which no move failed. On real processes a growth took the mean from 8 peers to 26, and nothing lowered it. That thins every batch, and
on 120 nodes made 1.8% of triple failures lose data, in place of 0.08%.

A range's second and third moves lived only in the planner's memory. A new planner or one failed move left the range half moved. That made peers of nodes with nothing else in common, and later choices took such a pair for free.

## The design
- **The list** has each copyset that a planner or an operator chose, and is one value of the system range. Without one, as after an upgrade, every copyset in use is listed.
- **Choices go by the list,** and not by where ranges are.
- **A stray** goes on to the listed copyset that wastes the fewest moves, before balancing can give that room away. In a growth it wastes none. If every way would upset the balance, its own copyset is listed.
- **A node with over 10 partners** strikes off the copysets with at most 1% of its replicas, once all is quiet. Their ranges are then strays.
- **No peer is gained for the last 3%** of a node's share, nor while more nodes may be about to join.
- **Two ranges exchange whole copysets** to even out bytes, if a swap of single replicas would give their node too many peers.

A table that is worked out from the members alone was dropped unbuilt. Unequal shares, unequal zones and a node that joins alone each need a way to add copysets, and that way is then all that is needed.

## In the model
Nodes join one by one and copy at unlike speeds. One at a time is called slow, a twelfth of the moves are abandoned, and the planner is replaced half way. Moves leave out the abandoned ones.

| Growth; ranges | Median peers without the list | With it | Most peers without; with | Moves ÷ the least |
|---|---|---|---|---|
| 12 → 20; 17,500 | 19 | 10 | 19; 12 | 1.009 |
| 48 → 80; 14,000 | 38 | 9 | 57; 12 | 1.001 |
| 48 → 81 in three zones; 14,000 | 30 | 9 | 44; 17 | 1.002 |
| 144 → 240; 24,000 | 46 | 8 | 113; 22 | 1.001 |
| 144 → 240; 2,400 | 20 | 9 | 33; 21 | 1.049 |

With 300 ranges left half moved by a planner that kept no list, 272 moves took the median of 48 nodes from 22 peers to 9.
On 20 VMs, with the list but without exchanges, a growth from 12 ended with a median of 12 peers, and at most 18.

### Swaps for bytes
48 nodes with 12,000 ranges, of which a tenth get data.

| | Median peers | Moves | 144 → 240 with 2,400 ranges: moves ÷ the least |
|---|---|---|---|
| Single replicas | 18 | 228 | 1.049, on an earlier build |
| Always whole copysets | 7 | 392 | 1.061 |
| **Whole copysets for a node with 8 partners or more** | 9 | 316 | 1.030 |

## Wrong guesses
- **That the model was now rough enough.** The first real run, 48 → 80 on 4 cores, had a median of 34 peers. It made 1,200 moves beyond the least before it grew. Its data was in a tenth of the ranges, and many nodes were called slow.
  The model showed what the swaps did. The moves away from two slow nodes are the other suspect, and were not counted. They now rest under overload, and while many nodes are slow.
  The run on VMs made 1.14 times the least moves, in lumps that came while several nodes were slow, and it has not been run again.
- **That leaders would still even out.** Without the mixed copysets of the last moves, the new nodes share no range with the old. All were a little short, and one got all of the lack, since only a node above its share gave leaders.

## Costs
- A stray whose move was abandoned waits 30 s, since an operator may have cancelled it. With a twelfth abandoned, 48 → 80 was even after 3 minutes in place of 41 s.
- In a cluster of over 12, fewer than six new nodes get nothing for 6 s.
- Nodes that join alone, and those that take over from a dead one, still get many peers.
- It adds mechanisms: three files and one queue, and removes none.
