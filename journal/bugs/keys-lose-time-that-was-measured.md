# A key lost time if its next leader had lagged, or had crashed just after an election

**How it showed.** A review found it, and scripts of the simulator show it. A key got back up to ten minutes if a quiet range elected a replica that had lagged, or, as a tester found, that had crashed within 5 s of an election or a `verify`.

**Cause.** A replica counted only time that its own process had measured, from when it had itself applied the range's last entry.

**Fix.** All that time is now in [lulls](keys-expire-late-after-a-restart.md), which name an entry and hold only time that has really passed since.
- A voter tells its lull to the candidate (`wire.KindLull`). Some voter of each majority had the last entry when it committed.
- A replica records which of its last entries carry no time (`State.Timeless`), so a lull from before them still counts.

**Cost.** A new kind of message, which is not sent to 0.1.0, and a small record in ranges that have had expiring keys.
[Time in which no replica runs](keys-do-not-age-while-down.md) is still lost. A part of this fix counted some of it, and was undone.

**Test.** The scripts `crash_after_an_election_makes_no_key_late`, `lagging_leader_makes_no_key_late` and `told_lull_makes_no_key_early`.

A tester of the fix compared 33,000 answers of `PTTL` with its own clock, amid kills, pauses, splits and `verify`, and found no key early. The first two scripts fail with their parts of the fix undone.

**Since then,** [receipts](../decisions/receipts.md) have replaced lulls. The scripts stay, and those that had "lull" in their names are renamed.
