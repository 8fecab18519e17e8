# A write applied twice if a node's clock stood still while it held an attempt

**How it showed.** A review named the case, and two scripts of the simulator showed it. A write's first attempt was on its way to a follower, which was frozen with its clock for 20 s. The retry applied elsewhere, and the range forgot it.
The follower woke, and forwarded the attempt, or came to lead and proposed it. One increment added 2.

**Cause.** A range that has forgotten a session knows a retry by its age alone. The node measured that on its own clock, so the stop dropped out of it.

**Fix.** A node already compared its clock with those in its peers' heartbeats, [for its Redis port](stopped-clock-without-witness.md). It now adds the time that it has lost to the age of every write that it proposes, forwards or refers to another range (`Shared.Since`).
A sender counts on from its last reading of the node's clock for up to a second, so writes that are dated that long after the stop are made older too. No format changes.

The simulator runs the same code, and refused the first version in 10 seeds of 3,003: a peer that restarted with a clock far ahead passed for a stop, and writes in doubt ended as unknown. So only a peer that has kept running counts.

**Cost.** For a second after a long stop, the node may turn away the first write of a session, which its client then sends again. Two cases were left, of which [one is fixed](frozen-node-outlives-its-witnesses.md) and [one is not](stopped-clock-breaks-a-lease.md).

**Test.** The scripts `frozen_node_forwards_a_write` and `frozen_node_proposes_a_write`, `TestANodeAddsAStopToAWriteThatWasSentDuringIt` and `TestAPeerThatRestartsWithALaterClockAgesNoWriteOfOthers`.

A tester of the fix tried it in the simulator only. An attempt that the node forwarded before it had heard anyone was refused. One applied twice after both peers had restarted, which is one of the cases that were left.
