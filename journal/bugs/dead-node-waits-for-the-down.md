# A dead node that came back stayed dead while other nodes were down

**How it showed.** Of six nodes one was dead, and three more went down. The dead one was started again, and after 90 s the status still called it dead, so it counted for no range and was offered no replica.

**Cause.** A dead node [tests its links](dead-node-revives-unwell.md) before it asks to come back, and took every node that did not answer for a broken link.

**Fix.** If most do not answer, it asks the planner which of them are up, and counts only those.

**Test.** `TestADeadNodeComesBackWhileMostOthersAreDown`.
