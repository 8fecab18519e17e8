# A range that was emptied under a new leader never merged

**How it showed.** `TestTheNumberOfRangesFollowsTheLiveData` failed now and then, with an empty range that was listed at 32 KB. A node had just restarted, which we first took for the cause. It was not.

**Cause.** A leader tells the planner of its range's size when that differs from what it told last. A new leader's record of that starts at zero, although its election has told the planner the true size.
If the next size that it found was zero, that was no news. The planner kept the old one, and so ordered no merge. A range that lost its keys in two sweeps was reported, which hid the fault.

**Fix.** The result of every scan is reported. Of 73 or 74 ranges that expiry had emptied on four nodes, 12 and 9 were listed with a size before, and none in two runs after.

**Cost.** One more entry in a node's report for each scan that finds no change.

**Test.** `TestARangeThatExpiryEmptiesUnderANewLeaderIsReported`. The left neighbour's generation of 17,622,250,815,489 was as designed: era 4,103, which counts merges from 4,096, and one change.
