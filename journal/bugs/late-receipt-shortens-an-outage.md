# One follower that took a write late made keys late after an outage

**Who found it.** An independent test of expiry. [The agreed clock](fast-clock-expires-keys-early.md) had caused it.

**How it showed.** One follower was paused for 6 s during a range's last write. All nodes were killed, and the two followers started 220 s later. Keys were late by that follower's lag, with no clock wrong.

**Cause.** Nodes that have just met cannot know their gains, so one boot clock gave way to a majority that differed by under 3% of the age. A receipt that was only late passed for proof that the other clock gains.

**Fix.** A voter already tells from which entry on it saw no slip. If all that give the later time saw one since the voter with the earliest time did, that voter is believed, as in 0.3.0.

With that alone, on real nodes 4 of 9 ranges were still late, by up to 3.4 s: those written later in the pause. A voter that has seen another fall silent moves its own mark too, so the two look alike.
We tried giving a late receipt the greatest `Slip`. The script still failed, probably since the next entry that the follower catches up with takes that back. So did 3 of 9 real ranges.
So a replica now gives that mark to every entry of its backlog: all whose readings are older than what the clock should have read when the first came (`aging.Backlog`).

Two other ways were not built. Capping the correction at 1% would only shrink the error. Excusing only a voter whose very last entry slipped would miss one that catches up in several batches.

**Cost.** Beside a marked receipt, that of a voter which lacks the last write counts for up to 500 ms less.
The mark of a slip outlasts the lag. So if each other voter that is up bears a later one, a fast clock again lengthens an outage by its gain. That belongs to [the open bug](clocks-that-cannot-be-told-apart.md) of a gain that no peer has heard.
And a lag under 500 ms, which leaves no later mark, still shortens the outage. That was read, and not tried. A receipt that kept how late it is would mend it, and needs a new format. [A late first receipt](late-first-receipt-shortens-an-outage.md) is renewed.

**Tests.** The scripts `late_receipt_does_not_shorten_an_outage` and `late_receipt_of_a_silent_voter_shortens_no_outage`.
