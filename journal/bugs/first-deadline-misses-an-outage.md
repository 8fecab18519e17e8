# A key can be late by a whole outage, if one voter lacks its range's first deadline and another's date is wrong

**Closed as a limit.** No design avoids it if the absent voter stores nothing once the write is sent, and an independent attack on that proof failed. For a voter that is only slow it is a choice: [keys are late where clocks cannot tell](../decisions/one-rule-for-age.md).

**How it shows.** An independent check found it in seed 1286 of `TestBadPages`, at `4fdda699`. All machines rebooted 2 ms after the first write with a time to live. One voter lacked that entry, and another came back with a wrong date. The key lived on for the outage.

**Cause.** A replica keeps [a receipt](../decisions/receipts.md) only once its range has a deadline. So the voter that was behind could say nothing, and one right wall clock is no majority.

**What was considered at first.** Believing one wall clock would let a wrong one expire keys. That voter knows how long its node was down, but not that the write came before. Receipts in every range would end it, for about 35 bytes in each append of ranges that never use them.

**Test.** `first_deadline_is_late_by_an_outage_at_most` checks the bound.

**Looked at again.** A range could commit an entry with a reading before its first deadline, as a new leader does. That would help a voter that is a round trip behind, but not one that gets no entry at all, as in the script. It was not built.

**No rule can settle it from what is stored today.** Take a second history: n3 loses power at the same moment, the write comes ten minutes later, and n1 and n2 reboot at once, n1's date jumping ten minutes ahead and n2's back.
Dates need not agree, so all three disks and clocks can be as in the script. Only one date has jumped forward, and so the key must live.

A fix must therefore store something that ties the absent voter's date to the write. These were weighed, and the attempts follow.

| Option | Why not yet |
|---|---|
| Hold a first deadline until every voter that answers has a receipt | It leaves the bug for a voter that is cut off, and a range of short locks would wait for its slowest disk again and again |
| Send the reading outside the log too | It would pass the script, which drops only appends, and help with few real faults |
| Heartbeats carry dates, and a first receipt notes each other voter's | This is the one to try. It changes heartbeats, receipts and ages. A note from before a freeze would make keys early, so a node must first measure its lost time for all ranges, as [leaders with deadlines do](a-key-logged-on-waking-can-expire-early.md) |

[The pace of a majority](fast-clock-expires-keys-early.md) does not help: it compares running boot clocks, and none runs across this outage.
A note of a voter's date would also have to lapse when that voter falls silent, as [its receipt does](leader-frozen-with-its-witness-expires-a-key-early.md). So it too would leave the bug for one that is cut off.

**Two fixes were built, and both failed.** Simulator scripts judged them, so no seeds were run.

| Attempt | This bug's script | A voter only 50 ms behind | Why it was dropped |
|---|---|---|---|
| Receipts in every range | Passes | On time | A key of five minutes was gone after a second, in `frozen_pair_makes_no_first_deadline_early` |
| An entry with a reading first, and a wait of up to 200 ms for every fit voter | Still fails | On time | An `EXPIRE` of a missing key is a first deadline each time. Ten a second, with one voter 100 ms away, took others' plain writes from a median of 3 ms to 16, and from 4 ms at most to 98 |

**No design that confirms a write without n3 can mend the case where n3 stores nothing once the write is sent.** In one history, n3 stops, the write follows at once, the power is off for ten minutes, and n2's date goes back by as much.
In another, n3 stops, and n1 and n2 are frozen with their clocks for ten minutes. They take the write and reboot at once, and only n1's date is corrected.
All three disks and dates are the same in both, whatever is stored, and both keep the manual's assumptions. The key must be gone in the first, and alive in the second.

That does not cover a voter that is only slow, or that hears heartbeats as in the script. The second attempt mends the former at the price above. A reading outside the log, for the latter, was not built.
