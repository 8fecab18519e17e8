# A range waits for a replaced leader's word, which has become rare

**Who found it.** Seed 2000000000021 of `TestMerges` at `79602204`. No write is lost. 0.4.0 fails the script too.

**How it shows.** A range's only voter moves, and steps down without having handed over. Its successor loses that range's messages for 15 s, while heartbeats pass. After that has ended, the range is silent for over 5 s.

**Cause.** The successor still supports the former leader, until that says that it no longer leads. That one is now a learner, so it sends no pre-vote, and counts as stranded.
A stranded replica doubles its wait six times, since only a change of liveness or membership could help it. But here it is the others who need its word.

**Fix.** A former leader whose voters are live backs off no further than one that could campaign.

**Test.** The script `replaced_leader_keeps_telling_its_successor`, which failed in 12 draws of 12.
