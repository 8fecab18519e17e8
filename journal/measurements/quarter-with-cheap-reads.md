# `quarter` with cheap reads

## The question
Release 0.4.0 failed 367,674 requests in this run, on 1.7 cores a node. Since then [reads have left the loop](../decisions/reads-leave-the-loop.md), and [compactions are paced by their keys](../decisions/compactions-by-keys.md).
One machine of 32 cores cannot say whether that is enough: its packets cost next to nothing, and no host takes a node's time.

**With cheap reads, does the growth hold on machines of 4 cores where packets cost CPU? Where does a node's CPU go there, and where do the slow writes wait?**

The smallest cluster that has the reference case's peers and load for each node is 12 → 20, with four load machines of 8 cores. The build is `19bb477a` with default settings, and the floor runs just before it.
