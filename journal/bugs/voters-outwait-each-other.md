# Voters whose votes were slow took each other's terms for ever

**How it showed.** An independent tester delayed only the votes in the simulator, by 2.6 to 4 s, and crashed the leader. None of 9 ranges took any of 24 writes in a row. Before [a voter's time was limited](voters-wait-for-a-deaf-candidate.md), all did by the third.
It was not staged on real nodes, where it would take a slow disk: a vote waits for that, and a pre-vote does not.

**Cause.** A candidate's time doubles when it runs out, but the 2 s that a voter leaves it did not. So the voter stood before its vote arrived, and its rival then did the same.

**Fix.** The voter's time doubles too, to 8 s, whenever it has run out with no leader. All 9 then took a write by the fifth.

**Cost.** A candidate that cannot hear is left 4 or 8 s if an earlier one has come to nothing. Such an election still wastes a term or two, which it did not before the limit.

**Test.** The script `late_votes_end_an_election`.

**Independent test.** The script fails with the fix undone. An independent tester read the change, restarted real nodes one by one and all at once, also beside 0.1.0, and found no fault. Slow votes were not staged there.
