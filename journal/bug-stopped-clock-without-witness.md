# A write can apply twice if its client's clock stood still, and no node can show that (open)

**How it showed.** By reasoning, when [the usual case](bug-stopped-clock-repeats-a-write.md) was fixed. The client is paused with its clock for over a minute (5 s while memory is short), with a write in flight whose answer is lost.
Afterwards it reaches none of the nodes that it had heard in the minute before, or only one that was paused with it, as a Redis port's own node is.

**Cause.** The client then sees just what it sees when a leader dies with a write that has not arrived: a new node, whose clock says nothing.

**What is left to try.** Such a retry could claim the greatest age. It would then end as unknown unless its range remembers the session. That would also happen at an ordinary loss of a leader, to the writes in new sessions of every client that used only
that node, so it was not done. To be rid of both, a node would have to tell its clients its readings of its peers' clocks, which is a change of the protocol. Neither helps if a node and its client stop together.

**Test.** `TestAStopOfTheClockWithoutAWitnessIsNoticed`, which is expected to fail.
