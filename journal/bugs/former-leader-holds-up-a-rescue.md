# A former leader's slow snapshot holds up the one that the range needs

**How it showed.** The simulator found it, in seed 3233 of [a stricter `TestCopies`](../measurements/test-changes.md#a-stricter-testcopies), though no copy took part. A range that had a majority committed nothing for over 5 s.

**Cause.** A leader began a paced snapshot for a voter, and went on with it after it had transferred its leadership. The new leader could not reach another voter, and needed the first, which takes one snapshot at a time.
A sender gives up a paced snapshot if the range is stuck, but a follower took it for sound as long as it had a leader.

**Fix.** A follower also takes its range for stuck once entries have waited in its log for 2 s, and none has committed.

**Cost.** A follower that hears of no commit for that long gives up its paced snapshot, and the leader's begins from the start. A sender that gets the leader's heartbeats and none of its appends still cannot tell.

**Test.** `former_leader_holds_up_a_rescue`.

A tester read the fix for snapshots that are given up without need, and found none. Its test fails without it.
