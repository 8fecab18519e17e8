# The reference case on 80 cloud VMs of 4 cores

## The question
The reference case has not been run since the hot path was rewritten, and never on machines of 4 cores. [A quarter of it](quarter.md) holds, but misses some limits when its nodes have this much data.
Twenty machines cannot show what 48 → 80 adds: a planner with 70,000 ranges, clients that spread their batches over 80 nodes, and the worst hosts of a larger draw.

**Does the growth hold at full size, and which limits does it miss, and why?**

## The question for a trial on 12 machines
At full size, nodes fell behind for two seconds at each compaction, and then served half their reads. One machine does not show that. **What do resting compactions, slower flushes and a truer cost of reads each gain?**

## The question for the second run
**Does the cold start still fail requests at full size, once successors warm their caches and newcomers leave the budget of weights alone?**

## The question for a thousand nodes
**Do 600 nodes grow to 1,000 without a storm, with the planner killed half way?** One machine has the CPU for a quarter of them at most.
