# A slow node keeps its leaders while its peers are busy

Status: open.

**Still open.**

**How it showed.** An independent check saw a slow node keep its leaderships for over 10 s on an overloaded machine. In a test of the rule, a peer whose queue is 75 times the others' counts as prompt.

**Cause.** An observer whose own commits are mostly late finds no more peers slow, and one that is short of CPU minds only long queues. That is on purpose: it has no room for their leaders.

**What was tried.** The first version had no such rule, and [busy nodes passed their leaders round](../decisions/slow-nodes.md). A rule that tells one starved node from an overloaded cluster has not been tried.

**Test.** `TestAnOverloadedObserverStillFindsAPeerSlow`, which is expected to fail. `TestAnOverloadedObserverAccusesNobody` holds what a fix must keep.
