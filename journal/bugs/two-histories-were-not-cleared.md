# Two histories failed the check of linearizability, and were lost

Closed by [a soak](../measurements/soak-of-0.3.0.md), with its cause unknown.

**How it shows.** In [early runs of `chaos`](../measurements/chaos-before-0.3.0.md), three histories failed their check. One was kept, and is linearizable. Of the two that were lost, one had run out of time.

**Cause.** Not known for the other.

**What was tried.** [The checker](../decisions/long-histories.md) was mended, and a failed run now keeps its history. Independent checks have since recorded over 40 million operations under kills, pauses, partitions and power cuts, with no lost write or stale read.

**Test.** None can show it, since nothing of it is left. Every run of `chaos` makes the same check.
