# On a slow disk, writes that waited for a receipt were refused again and again

**How it showed.** CI failed on seed 1042 of the simulator. One voter was frozen, and the leader's disk took up to 460 ms over a sync. The range committed entries all along, yet one client's write was refused for 5 s.

**Cause.** A leader of a range with deadlines commits an entry before its next writes, whenever a voter falls silent or a learner joins. Those writes waited only as long as for an election, half a second, and the entry took longer.
Moves kept adding learners, so each retry met another such entry. That last step is read from the trace, and not proven.

**Fix.** They wait for a commit, so they now get as long as a write in the log does. A leader that is cut off, or whose majority has stalled, still refuses them after half a second. The seed passes with that.

**Cost.** If appends are lost meanwhile, such a write can be held for up to 3 s before it is refused. A node that has forwarded it may by then call it unknown.

**Test.** `TestAWriteOutwaitsASlowReceipt`, which failed before. It was not shown on real nodes.
