# Loops on real machines

## The question
On machines of 4 cores a node's first loop is nearly always in a round, a sync seems three times as long as a bare one, and its two loops wait for each other.

**Does noticing a sync's end sooner lower write latency, and do the spare loop and the beat help or harm?**

One machine cannot say, since a thread wakes there in microseconds. The smallest cluster that has the reference case's peers and load for each node is 12 → 20, with four load machines of 8 cores.
