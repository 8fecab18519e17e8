# Keys were late by an outage if one voter lagged and another stayed away

**Found by** a review of the known limits. The manual listed it among the cases of lateness, but it was in part a choice, and 0.4.0 was on time.

**How it showed.** All of a range's machines reboot. One voter lacks the last write, another stays down, and the operator trusts the two. Keys were then served for the whole outage longer.

**Cause.** A voter's age [counts only if it knows the last write](../decisions/one-rule-for-age.md), since the range's clock may have lost time before that, and its key must not be early.
But a write that gives no deadline has no such key.

**Fix.** A batch says that it gives no deadline, and replicas then keep their record of the last write as it is. The leader knew that already, since only other batches carry a margin.

The three bounds hold as before. A receipt from the last write with a deadline, or later, measures time that has really passed for every key that has one. Only such writes wait for witnesses, so the third bound's majority is that write's.
We feared a receipt from a later term whose leader never had that write. There is none: a leader gives readings only once an entry of its own has committed, and a write that it lacks can never commit after that.

**Cost.** One byte in each batch of a range that has deadlines, from cluster version 0.6.0 on.

**What no rule can tell.** If the voter lacks a write that did give a deadline, one date is all that vouches for the outage. The disks are then the same as if the leader had been frozen for that long before the write, and its date had jumped at a quick reboot. The key would be early in that history, so it is late in this one.

**Test.** The script `lagging_voter_vouches_for_the_last_deadline` failed before.
Three scripts used a plain write as the last one, and no longer caught their kept bugs. In two it now has a time to live. `first_write_of_a_term_waits_for_receipts` runs at cluster version 0.5.0, the last that needs that wait for plain writes. `first_deadline_of_a_term_waits_for_receipts` is its twin for later ones.
