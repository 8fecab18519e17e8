# `quarter` with 45 GB, before and after the work on speed

## The question
[At full size](full-on-six-cores.md) a node takes 2.1 cores, and its loops wait for something that a profile of CPU cannot show. One machine has neither the dear packets nor the dear cache misses of a cloud VM.

**On machines of 4 cores, where does a node's CPU go, in the kernel too, what do its loops and moves wait for, and which layout does better?**

The smallest cluster with the reference case's data, load and peers for each node is 12 → 20, with four load machines. Both layouts run on the same machines.
