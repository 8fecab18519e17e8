# A range that is frozen for a merge waits for a range that is no longer its neighbour

Status: open.

**How it shows.** The simulator found it in one of 1,500 new seeds with merges. A range had a leader and all five voters, as had its left neighbour, and served nothing for as long as a third range had no majority.

**Cause.** A frozen range asks whoever has the key at which its neighbour began, and walks right from there. If that neighbour has split meanwhile, it needs every part in turn.

**Wrong guess.** We first blamed a restore's gate, since the trace has requests for one. Printing the leader's state showed an open gate and no lease. The freeze was 30 s old.

**Not yet tried,** for lack of time. The range could ask the one that ends where it starts. That needs a way to route to the keys just below a key, and a proof that this answer alone decides the merge.

**Test.** The script `merge_needs_only_its_neighbour`, which is expected to fail. It passes if the first part keeps its majority.
