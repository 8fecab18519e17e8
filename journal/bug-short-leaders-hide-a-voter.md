# Leaders that keep changing hide a voter that does not keep up (open)

**How it showed.** In the simulator, seed 3811 at `99a8fc34`, the status said healthy after a range had taken no write for 10 s. One voter was starved and acknowledged nothing, one had a full disk and was being moved away, and the leader changed five times.
An independent tester then had one of four real nodes lose its large packets, while `drover move` kept moving the leader's replica. That node stored nothing, and `status` said healthy for all 25 s, in 3 runs of 3. Without the moves it owned up within 5 s.

**Cause.** A new leader's verdicts [start as unproven](health.md), and it needs 3 s to find a voter missing. If none lasts that long, no verdict ever comes.

**What was tried.** This is kept: the planner times for how long every report has had a voter as unproven, whoever leads, and takes it for missing after 4.5 s. The real case then showed within 5 s, in 3 runs of 3, and the seed passed.
The system range is left out. Its leader is the planner, and leaves a voter with a full disk unproven, which would have been replaced.

**Cost.** If a leader is lost just after its election, a sound voter can count as missing until the next leader's second report.

**What is left.** A new planner starts that time again. So the voter stays hidden while the planner changes every few seconds as well. To save the time with the countdowns has not been tried.

**Test.** The script `status_sees_a_voter_across_leaders`. `status_sees_a_voter_across_planners` is expected to fail.

**Independent test.** The first script fails with the fix undone. An independent tester tried 61 idle ranges on real nodes, with rolling and whole restarts, also beside 0.1.0, and 234 moves of a leader in 30 s.
No voter was blamed for not acknowledging, and `wait` always returned within 4 s. But [a sound voter counts as missing](bug-short-leaders-blame-a-voter.md) while leaders change faster than it answers.
