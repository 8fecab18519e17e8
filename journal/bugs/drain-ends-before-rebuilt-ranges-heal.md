# A drain called a node empty that kept the only spare copy of a rebuilt range

**How it showed.** An independent tester drained a node that kept a replica from before a recovery, while the rebuilt range still had one voter. The drain [rightly waited](drain-ignores-a-fenced-copy.md) until the node
was paused or restarted for six seconds, and then said that it could be switched off. It said so at once of a lost disk that had turned up, and set its store aside. With that node wiped and the one voter lost, the keys were gone.

**Cause.** Only a node's own report held the drain up, and no count has a store that was set aside. For a node that was silent or had kept files, the planner asked only that every range serve.

**Fix.** For such a node it also asks that every range that a recovery has rebuilt have three voters. It counts those from the descriptors, so a new planner knows as much. `drain --wait` says what it waits for, and `status --json` has the count, as `unhealed`.

**Cost.** After a recovery, the drain of any node that is silent or has ever had damage waits for that, even if it keeps nothing. With fewer than three other nodes it waits until some are added. A sound node that reports is not held up.

**Test.** `TestANodeThatMayKeepASpareCopyIsNotCalledEmptyUntilRebuiltRangesHaveThreeVoters`. In the tester's scripts the drain now waits, and the second recovery gives the keys back.

An independent tester drained a disk that had turned up, while the node and the planner were killed, the node was declared dead, the others were restarted without the one voter, and its identity rotted. Each drain waited,
and those that were left to run ended once the range had three voters. The test fails without the fix. A drain by the machine's old ID [did not wait if its successor was dead](drain-passes-over-a-dead-successor.md).
