# A voter that took its range's first deadline late made keys late after an outage

**Who found it.** We did, by reading [the fix for late receipts](late-receipt-shortens-an-outage.md). A script then showed it.

**How it showed.** n3 is paused for 6 s during a range's first write with a time to live. All nodes are killed, and only the two followers return. The key is late, with no clock wrong.
On real nodes, after a lag of 2 s and an outage of 400 s, 8 of 9 ranges were 2.2 s late. With the fix, and with 0.3.0, all were 0.2 s late. That is one run of each.

**Cause.** A replica notices its lag only against an earlier receipt. Without one, its late receipt passed for proof that the other voter's clock gains.

**Fix.** The leader does know. When a follower takes the last reading over 500 ms after its commit, the leader commits another (`expiry/renew.go`). That one causes no further renewal.

**Cost.** One empty entry for each such follower, in ranges with deadlines.

**Not covered.** An outage that comes before the new entry has arrived, and a voter that takes that one late too. A lag under 500 ms is within the second that a key may be late.

**Tests.** `late_first_receipt_does_not_shorten_an_outage`, with a kept bug, and `slow_voter_costs_one_entry_for_its_receipt`.
The two scripts `late_receipt_*` now drop the late voter's acknowledgements, so that no renewal hides what they test.
