# 18 TB on 80 nodes, and 1,000 nodes

The [`full` runs](full-size.md) have the reference case's ranges, nodes and rates, but a hundredth of its data.
[`flood`](flood.md) has its ranges of 256 MB, but only 100 of them. This entry works out the rest. **Nothing here was run:** each
figure is arithmetic on a measured one, which is named.

## 18 TB
Three replicas make 54 TB: 1,125 GB on each of 48 nodes, and 675 GB on each of 80. With 64 GiB of memory, a node has 17 times as much data.
[`deep`](../decisions/deep.md) has a node's rates at 4 and 10 times.

| What | Measured | So it needs |
|---|---|---|
| Disk | 1.4 to 1.5 times live data ([disk-use](../decisions/disk-use.md)) | 1.7 TB in use on an old node, so a disk of 2.5 TB |
| Reads of the disk | 0.57 for each get at 4 times memory, and 0.88 at 10, compaction included | About one for each get: 30,000 a second, and 250 MB/s. That is local NVMe. A volume of 16,000 operations a second serves under half of the rate |
| Writes to the disk | 2.5 bytes for each byte before values are copied, and 4 to 5.9 in a store that copies them all the time, log included | About 6, or 150 MB/s: 13 TB a day, five times the disk's size |
| CPU | 3.7 cores at 4 times memory, 4.3 at 10, and 0.9 more with reads that take 0.4 ms | Eight cores with fast reads. With slow ones, eight did not hold the rate |
| The afternoon | 63.5 MB/s into a new node with fast reads; 61 with slow ones, at 60% of the rate | About 3 hours. Four hours take 47 MB/s |
| Links | 25,000 writes of 1 KB on a node's replicas, and 31,250 reads, a second | About 50 MB/s out of an old node before any move. With 48 more for moves, 1 Gbit/s is four fifths full: use 10 |
| Memory | 11 KB a replica; 35 bytes for each key led | 48 MB for the protocol, and 13 GB of keys. The block cache has 16 GiB, and borrows up to 12 more from the row cache |
| Open files | 6,000 for 13 GB, with memtables of 64 MiB | Memtables are 1 GiB there, and files eight times as large: about 65,000. A node may keep 500,000 open |

**What breaks first is a slow disk.** With local NVMe, nodes of eight cores held the rate while they grew. With 0.3 ms more for each read they did not: each wait costs
CPU too, and they refused requests even before the join. A node then needs [about five cores that are really its own](../decisions/deep.md#what-bounds-slow-reads), before any move.

After that, in the order that we expect to meet them:
1. **Compaction in a deep tree.** No store has held more than about 13 GB, or been overwritten more than once at that size. With memtables of 1 GiB a terabyte has the
   shape of our run at 10 times memory, twice over, but reclaiming a terabyte's dead values at random was never tried.
2. **A restart after a crash** replays up to two memtables of log, which is now 2 GiB. It was not timed.
3. **Repair.** With [few peers](../decisions/placement.md), one sender has a quarter of a dead node's data to copy: 170 GB, which is 40
   minutes at 72 MB/s. Any three nodes would spread that six times as thin. This is the price of the lower p99.
4. **The hot range's move.** It writes 20 MB/s, and 768 MiB of log may be pinned for it, which is 40 s. Sharing 72 MB/s with
   two other snapshots takes 11 s. Sharing the floor takes 73 s, and the move is abandoned and tried later.
5. **`verify`** reads every replica, so it takes hours, not a minute.

## 1,000 nodes, a million ranges
| What | Measured | At 1,000 |
|---|---|---|
| Planning | 17 s of CPU for 1.2 million moves, in the model | No limit |
| The planner's node, while moving | 0.23 cores at 870 moves a second | 400 new nodes could take 16,000 small moves a second, which is 4 cores, and one lock would cap it near 4,000. Moves of 256 MB come at 110 a second |
| Beats and reports | 1.13 times a node's traffic at 80, [simulated](../decisions/control-plane.md) | No limit |
| The atlas | 95 bytes a range | 95 MB on every node |

**What breaks first is a change of planner.** A new one sends every node the whole atlas: 0.5 GB at 80 nodes, and 95 GB at
1,000. Each node asks for up to 1.6 MB/s, so the planner's link is full for 76 s at 10 Gbit/s, and its own ranges' traffic
suffers. No range depends on the planner, so answers stay right. We expected the cure to be digests of pages. It was [relays](../decisions/relays.md).

**Second is the last hop.** Replicas have few peers, but a client talks to every node. Batches are what make a request cheap, and
135,000 requests a second over 1,000 connections come one at a time, even [8 ms apart](../decisions/many-connections.md). Each Redis door is such a client, which
makes a million connections. And a node takes 4,096 clients at most. A cluster of that size needs clients that each keep to a part
of the keys, or relays that do.
