# Leaders that keep changing hide a voter that does not keep up

**How it showed.** In the simulator, seed 3811 at `99a8fc34`, the status said healthy after a range had taken no write for 10 s. One voter was starved and acknowledged nothing, one had a full disk and was being moved away, and the leader changed five times.
An independent tester then had one of four real nodes lose its large packets, while `drover move` kept moving the leader's replica. That node stored nothing, and `status` said healthy for all 25 s, in 3 runs of 3. Without the moves it owned up within 5 s.

**Cause.** A new leader's verdicts [start as unproven](../decisions/health.md), and it needs 3 s to find a voter missing. If none lasts that long, no verdict ever comes.

**Fix.** The planner times for how long every report has had a voter as unproven, whoever leads, and takes it for missing after 4.5 s. The real case then showed within 5 s, in 3 runs of 3, and the seed passed.
The system range is left out. Its leader is the planner, and leaves a voter with a full disk unproven, which would have been replaced.

At first a new planner started that time again, so the voter stayed hidden while the planner changed every few seconds as well. The time is now saved with the countdowns, and runs until a report has the voter as sound.
It is saved for one voter on each node, the oldest, and names the range, so that no other voter inherits it. In the simulator the voter then showed within about 6 s, with a new planner every 0.7 to 3.7 s.

**Cost.** If a leader is lost just after its election, a sound voter can count as missing until it has answered the next. The countdowns have two more fields, which 0.1.0 ignores.
While planners keep changing too, a node's other such voters are found one after another, as each is replaced.

**Test.** The scripts `status_sees_a_voter_across_leaders` and `status_sees_a_voter_across_planners`, and `TestAnUnprovenVoterIsTimedAcrossPlanners`.

**Independent test,** before the time was saved. The first script fails with the fix undone. An independent tester tried 61 idle ranges on real nodes, with rolling and whole restarts, also beside 0.1.0, and 234 moves of a leader in 30 s.
No voter was blamed for not acknowledging, and `wait` always returned within 4 s. But [a sound voter counted as missing](short-leaders-blame-a-voter.md) while leaders changed faster than it answered.

After the time was saved, another tester restarted four real nodes with 61 ranges in turn, all at once, and by killing the planner, also beside 0.1.0 and going back to it. No voter was blamed for not acknowledging, and `wait` returned within about 3 s.
The tests of the saved time fail without it. But [a restart of all nodes still hid a voter that had been away](new-planner-vouches-for-a-voter.md).
