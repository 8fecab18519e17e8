# Leaders that change very often make a sound voter missing

**How it showed.** An independent tester made each sync of one real node take 100 ms, while `drover move` moved the leader's replica seven times a second.
From about 5 s until the moves ended, `status` said that the voter there was not acknowledging, in 3 runs of 3. `wait` returned within 2 s of their end.
With 300 ms it was the same, and did not happen without the moves. In the simulator such a voter, 200 ms late under a new leader every 250 ms, was replaced after `dead-after`.

**Cause.** It showed with [the fix for a voter that such leaders hid](short-leaders-hide-a-voter.md): if every report has a voter as unproven, the planner takes that for silence. Two things made every report so.
1. A leader reported at once that it was elected, but only with its node's next vitals that the voter had answered. By then it was gone.
2. On the real nodes the moves also starved the voter. A new leader sends it one append, and no more until that is answered. Once it had missed a term, it lacked entries that the next leader, which came by a snapshot, never had.
   From then on it got only snapshots, and no leader saw it acknowledge anything.

**Fix.** A leader reports at once when a voter has proved itself. And a move of the leader's own replica, for balance or for an operator, does not promote its learner until the leader has a verdict on each voter whose node seems well.
Drains and repairs do not wait. With the first part alone, the real case still failed in 3 runs of 4. With both it passed 6 of 6, with syncs of 60 to 300 ms.

**Cost.** An election can take one more report, and counts as a `voter_proved` event. Such a move can wait for up to 3 s after an election. Only leaders that run this version do either.

A voter still counts as missing if no leader hears it acknowledge an entry for 4.5 s, however short their terms are. It is then in no majority, and gets one append in each term.
The simulator can bring that about, by handing the leadership over four times a second.

**Test.** The scripts `status_spares_a_late_voter_across_leaders` and `status_spares_a_late_voter_across_moves`, one for each part.

**Independent test.** Both scripts fail with the fix undone. An independent tester repeated the real case. It passed with syncs of 100, 300 and 500 ms. With 700 ms the voter was missing for a few seconds at a time, in 3 runs of 3, and not without the moves.
In one it was waiting for a snapshot. `wait` returned within 7 s of the moves' end. The tester judged that what is left breaks no promise: such a voter is in no majority, so `status` is right not to count on it, and the range serves.
