# 18 TB on 80 nodes, and 1,000 nodes

The [`full` runs](full-size.md) have the reference case's ranges, nodes and rates, but a hundredth of its data.
[`flood`](flood.md) has its ranges of 256 MB, but only 100 of them. This entry works out the rest. **Nothing here was run:** each
figure is arithmetic on a measured one, which is named.

## 18 TB
Three replicas make 54 TB: 1,125 GB on each of 48 nodes, and 675 GB on each of 80.

| What | Measured | So it needs |
|---|---|---|
| Disk | 1.4 to 1.5 times live data ([disk-use](disk-use.md)) | 1.7 TB in use on an old node, so a disk of 2.5 TB |
| The afternoon | 72 MB/s into a new node on a 1 Gbit/s link; other builds had 35 to 68 | 2.6 hours, or 5.4 at the worst. Four hours take 47 MB/s, and the pace's floor would take 18 hours |
| Senders | 0.2 cores at 50 MB/s | Each old node sends 450 GB, at two thirds of a receiver's rate |
| Links | 25,000 writes of 1 KB on a node's replicas, and 31,250 reads, a second | About 50 MB/s out of an old node before any move. With 48 more for moves, 1 Gbit/s is four fifths full: use 10 |
| CPU | 2.2 to 3.1 cores a node, nearly all reads from memory; a get from Pebble takes 46 µs | 1.4 cores more for gets, and more for compaction. Eight would do |
| Memory | 11 KB a replica | 48 MB for the protocol. The rest is cache |

**What breaks first is reads.** In `full` a node's row cache was as large as all the ranges that it led. At 18 TB a node leads
375 GB, so 64 GiB of memory caches a fifteenth of that. A miss takes a block of keys and a block of values, and a billion keys
are some 50 GB, so often both come from the disk. If nothing hit, that is 62,000 reads a second on each disk, and 32 readers
keep up only while each takes under 0.5 ms. Local NVMe does; a cloud volume of 16,000 IOPS would need three gets in four
to hit. `flood` is the only evidence, at a fifth of this rate, and its cold restart did fail requests.

After that, in the order that we expect to meet them:
1. **Compaction in a deep tree.** No store has held more than about 13 GB. A terabyte has another level or two, and
   reclaiming a terabyte's dead values at random was never tried. Our figure of 1.4 may not hold.
2. **Open files.** Pebble may keep 16,384 open. With files of tens of megabytes, a terabyte has more, and a read of a
   closed one loads its index first.
3. **Repair.** With [few peers](placement.md), one sender has a quarter of a dead node's data to copy: 170 GB, which is 40
   minutes at 72 MB/s. Any three nodes would spread that six times as thin. This is the price of the lower p99.
4. **The hot range's move.** It writes 20 MB/s, and 768 MiB of log may be pinned for it, which is 40 s. Sharing 72 MB/s with
   two other snapshots takes 11 s. Sharing the floor takes 73 s, and the move is abandoned and tried later.
5. **`verify`** reads every replica, so it takes hours, not a minute.

## 1,000 nodes, a million ranges
| What | Measured | At 1,000 |
|---|---|---|
| Planning | 17 s of CPU for 1.2 million moves, in the model | No limit |
| The planner's node, while moving | 0.23 cores at 870 moves a second | 400 new nodes could take 16,000 small moves a second, which is 4 cores, and one lock would cap it near 4,000. Moves of 256 MB come at 110 a second |
| Beats and reports | 1.13 times a node's traffic at 80, [simulated](control-plane.md) | No limit |
| The atlas | 95 bytes a range | 95 MB on every node |

**What breaks first is a change of planner.** A new one sends every node the whole atlas: 0.5 GB at 80 nodes, and 95 GB at
1,000. Each node asks for up to 1.6 MB/s, so the planner's link is full for 76 s at 10 Gbit/s, and its own ranges' traffic
suffers. No range depends on the planner, so answers stay right. The cure is to compare digests of pages, and send only those that differ.

**Second is the last hop.** Replicas have few peers, but a client talks to every node. Batches are what make a request cheap, and
135,000 requests a second over 1,000 connections come one at a time, even [8 ms apart](many-connections.md). Each Redis door is such a client, which
makes a million connections. And a node takes 4,096 clients at most. A cluster of that size needs clients that each keep to a part
of the keys, or relays that do.
