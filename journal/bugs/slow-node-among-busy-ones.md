# A slow node keeps its leaders while its peers are busy

**How it showed.** An independent check saw a slow node keep its leaderships for over 10 s on an overloaded machine. In a test of the rule, a peer whose queue is 75 times the others' counts as prompt.

**Cause.** An observer whose own commits are mostly late finds no more peers slow, and one that is short of CPU minds only long queues. That is on purpose: it has no room for their leaders.

**What was tried.** The first version had no such rule, and [busy nodes passed their leaders round](../decisions/slow-nodes.md).

**Fix.** [The planner judges room](../decisions/weights.md), and peers that are busy but have short queues have some. If they really have none, the node keeps its leaders on purpose, and `status` says that the cluster is overloaded.

**Test.** `TestAWeightFallsOnlyWhileOthersHaveRoom`, with the queues and the CPU of the test that was expected to fail.
