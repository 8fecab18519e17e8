# `drover move` said "Moved" for another command's move

**How it showed.** An independent tester of the operator's tools moved one range to one node from two others at once. In 4 of 20 ranges both commands succeeded, and one source kept its replica.

**Cause.** The command knew its move by the new replica's ID and node, which any move to that node would have had.

**Fix.** It also compares the source: that of the move under way, or that its own source has gone. The command that lost is refused.

**Cost.** None.

**Test.** `TestOfTwoMovesToOneNodeOnlyOneSucceeds`. The tester's case now gives 0 of 20.

**Independent test.** The test failed 5 runs of 5 with the fix undone. On real processes, no command claimed another's move in 20 ranges with two commands at once, in 20 with three, or in 189 moves that raced the planner to a new node.
