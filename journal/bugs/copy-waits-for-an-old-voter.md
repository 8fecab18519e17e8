# A copied directory can wait for a voter that runs 0.1.0

**Closed.** No node of 0.1.0 runs beside this version, and every other answers a replica in doubt. What follows is the entry as it was.

**How it showed.** It is what [a fix](copies-wait-during-an-upgrade.md) left, as its author found by reading. A range needs a copied directory to elect a leader, and another of its voters runs 0.1.0, and has no data or takes itself for a learner.

**Cause.** A replica [in doubt](copied-directory-votes.md) must know where every other voter's log ends. 0.1.0 tells that only when it campaigns, which such a voter never does.

**Fix.** To vote without knowing could lose a confirmed write. Starting the new program on that node ends the wait, and so does `trust-copy`.

**Test.** `TestACopyVotesBesideASilentVoterOfTheFirstVersion` is expected to fail.
