# Leaders that change very often make a sound voter missing (open)

**How it showed.** An independent tester made each sync of one real node take 100 ms, while `drover move` moved the leader's replica seven times a second.
From about 5 s until the moves ended, `status` said that the voter there was not acknowledging, in 3 runs of 3. `wait` returned within 2 s of their end.
With 300 ms it was the same, and did not happen without the moves. In the simulator such a voter, 200 ms late under a new leader every 250 ms, was replaced after `dead-after`.

**Cause.** It came with [the fix for a voter that such leaders hid](bug-short-leaders-hide-a-voter.md). If no leader lasts until the voter's first acknowledgement, and reports it,
every report has the voter as unproven. The planner cannot tell that from silence.

**What was tried.** Nothing. The other fix stays, since to call a range healthy that is not is worse than a needless move. Leaders would have to report how far the voter has got.

**Test.** The script `status_spares_a_late_voter_across_leaders` is expected to fail.
