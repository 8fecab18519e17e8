# A late successor cost an evicted leader's range an election

**Who found it.** The simulator's surge, in seed 1, after [a new kind of entry](recover-stops-at-a-dropped-split.md) had redrawn it.

**How it showed.** "A surge causes 5 elections". The planner took n5 for slow, and told it to hand five ranges to n4. They had no leader for up to 0.34 s.

**Cause.** n4 took 207 ms to acknowledge the last entry, and the log has 150 ms to drain. An evicted leader whose transfer runs out of time takes itself for too slow, and steps down.
But it had applied all its log, and the third voter had all of it.

**Fix.** Before it steps down, it hands over to any willing follower that could take over at once.

**Cost.** If that follower has just died unnoticed, the range waits 250 ms more for its election.

**Test.** The script `evicted_leader_takes_a_ready_successor`.
