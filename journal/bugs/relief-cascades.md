# A growth throws leaders from node to node

**Found by** an independent run of `full` on 48 → 80 cloud machines of 6 cores, at `88259ad7`.

**How it showed.** The moves took write p99 from 159 ms to 3.3 s. They failed 2.6 million requests, and stalled ranges for 37 s, with 1.9 cores of the mean old machine idle.
Old nodes were elected 88,900 times, where the growth has 28,000 leaders to hand over. 20 of the 48 fell below 150 leaders, and 7 rose above 2,000. Nodes were called slow 43 times, and the cluster never stayed even.

**Cause.** A node whose host took some of its cores lost its weight, and `evictLeader` gave its leaders to any voter with a weight, without waiting for a cache. A node has about eight peers.
Those read files ten times as often, their credit fell to 6%, and they were relieved in turn. Their loops were under half busy throughout, which passed for ample room.

**Fix.** [Relief spares its heirs](../decisions/relief.md). Old nodes are now elected 11,000 to 20,000 times. [Single weak nodes still fail requests](a-host-takes-cores-and-requests-fail.md).

**Tests.** `TestReliefOverloadsNoHeir` in the simulator, with the kept bug `sick-node-is-evicted`; `TestHeirsGetOnlyWhatTheyHaveRoomFor`; `TestIdleNewcomersMakeNoBusyNodeLate`; and [runs at full size](../measurements/full-on-six-cores.md).
