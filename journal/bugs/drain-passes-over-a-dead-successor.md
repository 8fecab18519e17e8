# A drain called a machine empty whose dead successor kept the only spare copy

**How it showed.** A lost disk turned up after a recovery, set its store aside, joined under a new ID, and was then down for `dead-after`. An independent tester drained it by its old ID, while the rebuilt range had one voter.
`drain --wait` said at once that it could be switched off. With that machine wiped and the one voter lost, the keys were gone. Drained by its address, it [rightly waited](drain-ends-before-rebuilt-ranges-heal.md).

**Cause.** The command [passes over a dead store without replicas](drain-waits-for-a-dead-successor.md) at the address of the emptied one, whatever files it may keep.

**Fix.** It does so only while every range serves, and every rebuilt one has three voters, as the planner asks of a silent node.

**Cost.** Until then the command waits for any machine at whose address a dead store is listed, even if that kept nothing.

**Test.** `TestADrainWaitsWhileADeadSuccessorMayKeepACopy`. In the tester's script the drain now waits, and the second recovery gives the keys back. The tester wrote this fix.

Another independent tester reran that script, saw the test fail without the fix, and looked on real nodes for a wait without end. With an empty, dead successor the drain ended at once in a healthy cluster, and if `recover` had named that store as lost.
It waited while a range was down, and ended once that served. After a recovery that left two nodes it waited, needlessly, until a third joined. That is the cost above, and no other such wait was found.
