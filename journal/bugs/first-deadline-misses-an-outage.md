# A key can be late by a whole outage, if one voter lacks its range's first deadline and another's date is wrong

Status: open.

**How it shows.** An independent check found it in seed 1286 of `TestBadPages`, at `4fdda699`. All machines rebooted 2 ms after the first write with a time to live. One voter lacked that entry, and another came back with a wrong date. The key lived on for the outage.

**Cause.** A replica keeps [a receipt](../decisions/receipts.md) only once its range has a deadline. So the voter that was behind could say nothing, and one right wall clock is no majority.

**What was tried.** Nothing was built. Believing one wall clock would let a wrong one expire keys. That voter knows how long its node was down, but not that the write came before. Receipts in every range would end it, for about 35 bytes in each append of ranges that never use them.

**Test.** The script `first_deadline_ages_in_an_outage`, which is expected to fail.

**Looked at again.** A range could commit an entry with a reading before its first deadline, as a new leader does. That would help a voter that is a round trip behind, but not one that gets no entry at all, as in the script. It was not built.

**No rule can settle it from what is stored today.** Take a second history: n3 loses power at the same moment, the write comes ten minutes later, and n1 and n2 reboot at once, n1's date jumping ten minutes ahead and n2's back.
Dates need not agree, so all three disks and clocks can be as in the script. Only one date has jumped forward, and so the key must live.

A fix must therefore store something that ties the absent voter's date to the write. None of these was built.

| Option | Why not yet |
|---|---|
| Hold a first deadline until every voter that answers has a receipt | It leaves the bug for a voter that is cut off, and a range of short locks would wait for its slowest disk again and again |
| Send the reading outside the log too | It would pass the script, which drops only appends, and help with few real faults |
| Heartbeats carry dates, and a first receipt notes each other voter's | This is the one to try. It changes heartbeats, receipts and ages. A note from before a freeze would make keys early, so a node must first measure its lost time for all ranges, as [leaders with deadlines do](a-key-logged-on-waking-can-expire-early.md) |

[The pace of a majority](fast-clock-expires-keys-early.md) does not help: it compares running boot clocks, and none runs across this outage.
A note of a voter's date would also have to lapse when that voter falls silent, as [its receipt does](leader-frozen-with-its-witness-expires-a-key-early.md). So it too would leave the bug for one that is cut off.
