# A range is down if its leader is lost just as a repair commits

**Open.**

**How it shows.** n4 replaces the dead n3, and the leader n1 is cut off just as that commits. n2 and n4 are a majority of the new voters, but the range is down until n1 or n3 returns. `chaos` saw it with seed 546, and its check excuses it.

**Cause.** A change of voters takes effect when it is applied. The followers have not heard that it committed, so they still need a majority of the old voters too.

**What was tried.** Nothing yet. It cannot be mended unless a change takes effect when it is appended, which is another protocol.

**Test.** The script `leader_leaves_as_move_commits`, which is expected to fail.
