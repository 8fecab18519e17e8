# A range with slow voters never elected a leader

**How it showed.** Two nodes of three took 400 ms over a sync, which does not count as stalled, and the third was killed. Two of 24 ranges took no write in 40 s.
If the third node only lost its appends, 200 ms was enough. In the simulator, a needed voter that was 1.2 s behind meant that there was never a leader.

**Cause.** Three timers raced against a round trip that they did not measure. A candidate gave up its term after at most 1.2 s, which voided the votes on their way.
The loser of a tie yielded for only one try, so slow rivals split the vote again. And a leader that had been ignored stood again after 0.8 s, and won again, since it has the longest log.

**Fix.** A candidacy ends on evidence: a needed voter has refused, stood itself, shown a higher term, or gone. Until then the candidate repeats its requests in the same term.
A time limit of 2 s stands in for evidence that never comes, and doubles to 8 s. A yield lasts while the rival is known to hear. An ignored leader waits 2 s, and 2 s more once a rival asks for votes.
No format or lease changes. On real nodes the four cases now take 3.3 to 4.2 s.

**Cost.** An ignored leader that is needed after all comes back about a second later. What is left is [the arithmetic of a very late voter](late-voter-needs-over-five-seconds.md).

**Test.** `TestTwoSlowDisksElectALeaderInTime`, and the scripts `slow_disks_elect_in_time`, `late_voter_answers_in_time`, `late_voter_ends_an_election`, `ignored_leader_outruns_late_voter` and `ignored_leader_outruns_stale_term`.
The simulator no longer excuses a slow disk, and `chaos` slows one by up to 450 ms, where it stopped at 200.
