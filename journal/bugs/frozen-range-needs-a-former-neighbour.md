# A range that was frozen for a merge waited for a range that was no longer its neighbour

**How it showed.** The simulator found it in one of 1,500 new seeds with merges. A range had a leader and all five voters, as had its left neighbour, and served nothing for as long as a third range had no majority.

**Cause.** A frozen range asked whoever had the key at which its neighbour began, and walked right from there. If that neighbour had split meanwhile, it needed every part in turn.

**Wrong guess.** We first blamed a restore's gate, since the trace has requests for one. Printing the leader's state showed an open gate and no lease. The freeze was 30 s old.

**Fix.** The walk begins at a key just below the frozen range's own start. A verdict depends only on the range that answers, and not on the way to it, so the protocol is the same, and nodes of 0.3.0 answer as before.

**What is left.** That key ends in eight bytes of 0xff, and not 4 KiB of them, since a repeated offer must stay small for links that lose large packets. A split at an even closer key leaves one more part to ask.

**Test.** The script `merge_needs_only_its_neighbour`, which failed before. It was not shown on real nodes.
The fix hid a kept bug from `merge_is_split_again`, whose frozen range no longer walks. Its twin `merge_is_split_again_close_by` still does.
