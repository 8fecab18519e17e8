# Copied directories can wait for the operator during an upgrade

**How it showed.** In the simulator, before a replica [in doubt](copied-directory-votes.md) could ask the others where their logs end, some ranges stayed without a leader although all their voters were up.
That was still how it worked until an upgrade from 0.1.0 was finished, even if every node ran the new program.

**Cause.** 0.1.0 does not know the question, so it was not asked until the cluster's version had risen. The replica then learned of a log only from a pre-vote, and a voter that has no data, or takes itself for a learner, sends none.

**Fix.** The replica always asks. The question changes nothing on disk, so it need not wait for the cluster's version: the transport drops it for a peer whose handshake names an older program (`Kind.Since`).

**Cost.** None. [A voter that still runs 0.1.0](copy-waits-for-an-old-voter.md) cannot answer.

**Test.** `TestACopyVotesDuringAnUpgradeOnceAllVotersAreUp` and `TestAPeerIsSentNoMessageThatItCannotRead`.

A tester restarted one to three nodes at once from sound copies, 62 times under load, each with either version. All ranges served again within 8 s, and no write was lost.
