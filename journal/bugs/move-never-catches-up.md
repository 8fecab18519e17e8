# A move never ended if its target stayed a megabyte behind

**How it showed.** A node stayed over 1 MiB behind a busy range. Its move was abandoned after about 30 s, and tried again for ever, so a drain did not end.

**Cause.** We took it for a target that is slower than the range's writes, and that was mostly wrong. A follower's lag is the range's rate times its distance: at 20 MB a second, 1 MiB is 52 ms.
In the simulator a sound node was promoted when messages took 30 ms, and never at 40. The same limit judged whether the new voters had a healthy majority.
And at the lowest pace, three streams shared 10 MiB a second, so a hot range of 256 MB piled up 1.5 GB of log, twice what may be kept.

**What was tried.** Slowing the range's writes [was taken out](../decisions/repair.md), since it stalled them. A limit of 16 MiB only moves the distance, and promotes a slow node that has not had time to fall behind.

**Fix.** A follower also keeps up if it has twice in a row applied, within 1.5 s, what had committed at the start. A transfer of the leadership still goes by bytes, since writes wait for it.
[No copy is paced below twice its range's writes](../decisions/pacing.md#a-share-of-the-machine). A target that is really too slow is given up, and the planner tries the others. A drain that comes back to it under the same leader promotes it.

The old script's node was really too slow: with 4 MiB in flight and 0.8 s for a batch it took 5 MB a second, of 6.4.

**What is left.** No copy can end if the leader's log cannot hold what is written during an unpaced snapshot. That is a stated assumption. A range is not split for being too fast to copy.

**Test.** The scripts `move_to_a_far_node_ends`, with the kept bug `lag-judged-in-bytes`, `move_to_a_slow_node_ends` and `too_slow_target_is_the_last_resort`, and `TestACopyIsNotPacedBelowItsRangesWrites`.
