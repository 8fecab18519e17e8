# Keys are late by an outage if one voter lags and another stays away

Status: open.

**Found by** a review of the known limits. The manual lists it among the cases of lateness, but it is in part a choice, and 0.4.0 was on time.

**How it shows.** All of a range's machines reboot. One voter lacks the last write, another stays down, and the operator trusts the two. Keys are then served for the whole outage longer.

**Cause.** A voter's age [counts only if it knows the last write](../decisions/one-rule-for-age.md), since the range's clock may have lost time before that, and its key must not be early.
But a write that gives no deadline has no such key.

**The fix that was not tried,** for lack of time: replicas record the last write that gave a deadline, and not the last of any kind. That changes what they apply, and the proof of the third bound must be gone through again.

**Test.** The script `lagging_voter_vouches_for_the_last_deadline`, which is expected to fail.
