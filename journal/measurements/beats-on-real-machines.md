# Beats on real machines

## The question
In [the last run of `quarter`](quarter-with-cheap-reads.md), a node sent five times the floor's packets, and a nearly idle node cost almost as much as a busy one. A busy node could make its rounds only on a beat, and a client could space its sends.

**On machines of 4 cores where packets cost CPU and hosts steal time, which beat and which spacing of clients' sends give the lowest write p99 and the least CPU?**

One machine cannot say, as its packets are nearly free. The smallest cluster that has the reference case's peers and load for each node is 12 → 20, with four load machines of 8 cores.
