# Copied directories can wait for the operator during an upgrade

**Open.**

**How it showed.** In the simulator, before a replica [in doubt](bug-copied-directory-votes.md) could ask the others where their logs end, some ranges stayed without a leader although all their voters were up.
That is still how it works until an upgrade from 0.1.0 is finished.

**Cause.** 0.1.0 does not know the question. The replica then learns of a log only from a pre-vote, and a voter that has no data, or takes itself for a learner, sends none. It matters if the other voters cannot elect a leader
without the copy, as when two directories are copied at once.

**Fix.** Not yet tried. A node could ask those peers that run this version. The status has a `Warning`, and `trust-copy` ends the wait.

**Test.** `TestACopyVotesDuringAnUpgradeOnceAllVotersAreUp` is expected to fail.
