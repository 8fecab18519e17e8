# A node that had recovered kept a slower one from losing its leaders

Status: fixed.

**Who found it.** `slow-one` of `tools/check`, in several whole runs.

**How it showed.** One node is stopped for a quarter of the time, and recovers. Three seconds later another is stopped for half of it, and still leads its ranges after 10 s.
We suspected the longer waits of starved nodes. But 0.3.0 failed in the same way, on the same cores.

**Cause.** The first node lost its weight at a delay of 6.5 to 7.5 ms. That began the minute in which no other mild outlier falls, and took the one place for a mildly late node.
The second has a delay of about 12 ms. That is gross lateness, which waits for neither, only if its peers have under 2 ms. They had 1.3 ms when the scenario passed, and about 3 when it failed.

**Fix.** Both limits are there for [noise that goes from node to node](../decisions/weights.md#islands-and-noise), which does not keep growing. They no longer hold for an outlier that is clearly later than the last node was when it fell, once that one is prompt again.

**Cost.** Two mildly late nodes can be without weight for the 20 s that the first needs to get its own back. The budget for all causes is unchanged.

**What is not changed.** In a run beside other work, sound nodes had delays of 4 to 5 ms. A node that was stopped for 50% or 75% was then not called slow in `slow-one`. In `slow-two` the second of two took 19 s, until its peers' delay had fallen to 2.6 ms.
Lateness is relative, and of two nodes that are both still mildly late only one falls. The guarantee says so, and those scenarios need cores of their own.

**Test.** `TestANodeThatHasRecoveredDoesNotHideAMuchSlowerOne`.
