# A dead node came back while its peers still could not reach it

**How it showed.** A node that was dead because most of its links were broken showed as suspect again when the planner changed. It also came back once its replicas had been replaced, was given new ones, and died again, so the status went back and forth.

**Cause.** A dead node asks to be taken back every second, and is refused only while its peers accuse it. A new planner has yet to hear them, and a node that holds nothing has none.

**Fix.** A new planner takes back no dead node that holds replicas until it has heard from the nodes. And a dead node does not ask while it has no direct link to most of the others [that are up](dead-node-waits-for-the-down.md), of which it tries up to 16. Its log says so.

**Test.** `TestADeadNodeThatItsPeersCannotReachStaysDeadUnderANewPlanner` and `TestANodeThatReachesOnlyOneOtherStaysDead`.
