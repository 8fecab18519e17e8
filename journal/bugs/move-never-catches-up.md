# A move never ends if its target is slower than the range's writes

Status: open.

**Open.**

**How it shows.** A node stays over 1 MiB behind a busy range. Its move is abandoned after about 30 s, and tried again for ever, so a drain or a growth from one voter does not end. Nor does any copy, if the leader's log cannot hold what is written during an unpaced snapshot.

**Cause.** Writes never wait for a learner, and only a repair promotes one that is behind.

**What was tried.** Slowing the range's writes [was taken out](../decisions/repair.md), since it stalled them. Nothing else was yet tried.

**Test.** The script `move_to_a_slow_node_ends`, which is expected to fail. No test shows the log that is too short.
