# A new leader ages its range by the greatest of three bounds

**The problem.** By 0.4.0, [receipts](receipts.md) had a dozen rules, most of which overruled another: `Steady`, `Slip`, a mark for backlogs, a note of silent voters, renewed receipts, `lagExplains`, `Doubt` and `Discount`.
Each mended one script, early or late, and [a key could still be early](../bugs/leader-frozen-with-its-witness-expires-a-key-early.md).
The manual promised both "never early" and "on time through any outage", and two histories with the same disks and clocks show that no rule gives both.

**The choice: never early, and late where the clocks cannot tell.** Only an early key breaks a lock. etcd renews all leases at an election, and Consul calls a session's time a lower bound.
The leader takes the greatest of three bounds, each true alone: 99% of one boot clock, a majority that knows the last write, and the least of all voters less half a second. [The protocol](../../docs/internals/protocol.md#from-one-leader-to-the-next) has them.
All the rules above are gone. No format changed.

| Option | Result |
|---|---|
| Keep 0.4.0's rules | In a study of 0.4.0, 12 of 1,000 random runs with freezes and a power cut lost a key early. With three bounds, none did |
| Only the first two bounds, and no witnesses | A busy range nearly always stops with its last write in one log, and would be late by a whole power cut (`busy_range_ages_in_an_outage`) |
| Have every live voter witness a write | Not built. Each write with a time to live would wait for the farthest follower |
| Dates as deadlines | Not built. It would delete more, but a step of most dates would expire locks |

**The price is lateness.**
- If only one voter that is up took the last write on time, keys are late by the others' lag, or by 1% of the time since the last entry if that is less. Three `late_*` scripts allow 6 s more, which is their lag.
- If all machines reboot, the last write is not on a majority with right dates, and a voter stays down or has a wrong date, keys are late by the outage. `one_short_freeze_makes_no_key_early` is such a case, and allows 1.9 s more.
  The seeds' check had excused that only for a range's first deadline. It now follows the manual.
  `TestKeysAgeInAnOutage` had such a case too, with one date behind and a kill amid 2,000 writes. It failed 17 of 32 runs, each late by the whole outage.
  With the last write in both other logs it was on time in 60 of 60, so the test now sees to that, and `TestKeysAreLateByAtMostAnOutageThatNoMajorityCanTime` has the stream.
  The third bound cannot leave out the voter whose date went back. It and one whose date jumped may be the only witnesses, and the third's receipt be from before a freeze.
  Asking only for the last write *with a deadline* might do, but changes what replicas record, and was not built.
- The third bound takes off half a second, and 0.2% of the time by which the oldest receipt of the term is behind.

## What the first trial got wrong
The trial passed every script. Writing out the proof of the third bound showed three gaps, each of which now has a script that loses a key without its fix.

| Gap | Fix | Script |
|---|---|---|
| A witness had seen a freeze, but its receipt was from before it | A witness must have the entry that followed the loss | `witness_needs_a_new_receipt` |
| A witness had no receipt from the term, so its sound clock was left out of the least | It must have the term's first reading | `witness_needs_a_receipt_of_its_term` |
| After a sweep, a plain write took the majority's receipts away, and a laggard's old one seconded a date that jumped | A term that has given readings goes on giving them. That costs about 35 bytes in each append until the next election | `swept_range_keeps_its_witnesses_receipts` |

We also weighed demanding a receipt of the last term from every voter. That needs neither of the last two fixes, but makes a busy range late by a power cut whenever a node was down during an election.

Two more changes came from the same reading. The time since a leader itself applied an entry is one boot clock's too, and now counts at 99%.
And a voter without a receipt used to get one from an entry that the next leader passed on. That was as young as the election, and as the least of all it hid the outage.

The first random test let frozen machines' dates run on, so that most dates jumped, which the manual excludes. It gave 7 of 400 before, and 1 after. That one led to the first gap.

## Beside 0.4.0
A leader of 0.4.0 believes one boot clock in full, and relies on each voter to take off its own gain and to void earlier receipts. The trial did neither for it, which would have let a fast follower expire keys early during an upgrade.
So an age says that all earlier receipts are void, and is 1% short. The missing part travels as a negative `Slip`, which 0.4.0 ignores and later leaders add back. That needs no gate.
Writes that a leader of 0.4.0 logged were witnessed by its rules, so the three gaps are closed only for later ones.
