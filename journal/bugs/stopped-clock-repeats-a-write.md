# An increment applied twice after its client's clock had stood still

**How it showed.** A client called `Increment` once. Its answer was lost, and it was stopped for 75 s with its clock, as a paused virtual machine can be. It then returned 2, and the counter was 2.

**Cause.** A range that has forgotten a session knows a retry by its age alone. The client measured that on its own clock, so the stop dropped out of it.

**Fix.** Every frame from a node has its clock. A client compares those with its own (`transport.Witnesses`), and adds the time that it has lost to the age of the writes from before. Such a write ends as unknown.

That is not enough, since the retry often goes to a node that the client has never heard. It then waits until a node that it heard before the write has been heard again, and asks them all. No format changes.

**Cost.** Such a retry waits for half a second if none of them answers, counted from when the new node was first heard. [It is then taken to be of any age](stopped-clock-without-witness.md).

**Test.** `TestAStopOfTheClockIsAddedToTheAgeOfEarlierWrites`, and on real processes `TestAWriteOfAFrozenClientAppliesOnce`.
