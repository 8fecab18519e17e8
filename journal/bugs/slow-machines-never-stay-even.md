# A cluster of busy, small machines does not stay even

**How it shows.** On cloud VMs of 4 cores near their limit, some node is slow about every 20 s, and sheds its leaders. [`bench flood` never stayed even](../decisions/slow-nodes.md) for its minute. The last moves to a slow node [can also crawl](../measurements/rehearsal.md).

**Cause.** Those nodes are slow, since their hosts take part of their CPU. Each time the others are off their shares for about a second. A slow node also lowers its own pace of moves.

**What was tried.** [Calling such a cluster even](../decisions/lapses.md) was taken out again, since it was not true. Shedding less often was not yet tried.

**Fix.** [Weights](../decisions/weights.md): no node sheds by itself, one in twenty loses weight at a time unless it is grossly late, and that begins at most once a minute.

**Test.** `TestLoad/growth`, which called a node slow four times in 2 seeds of 12, and `TestNoisyMachinesAreSeldomCalledSlow`. Both simulate the machines.
