# A voter took the term from the candidate that it had just voted for

**How it showed.** Once the simulator stopped excusing slow disks, it found joint ranges that went through five terms in 5 s. Each candidate needed the vote of a node with a slow disk.

**Cause.** A voter waited only 0.3 s before it campaigned itself, and the candidate granted its pre-vote. A candidate also gave up its term when the slow disk counted as stalled for a moment.
And a leader that had stepped down for being ignored waited its 2 s, although the late acknowledgement had come meanwhile.

**Fix.** A voter leaves its candidate 2 s from each request, unless that one misses a heartbeat or withdraws. A candidate that nobody has refused keeps its term, and its time counts from when its own disk has let its requests go. A late acknowledgement ends an ignored leader's long wait.

**Test.** The scripts `voter_leaves_its_candidate_time`, `stalling_voter_keeps_the_term`, `candidate_times_its_votes_from_its_sync` and `late_acknowledgement_ends_the_wait`.
