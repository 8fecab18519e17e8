# After a power cut keys were late by the whole outage, though every node came back

**Found by** an independent test of the core. Busy ranges lost power on all three nodes for 8 s, and one node stood still for 2 s just after its start. In 7 of 12 cuts, up to 43 ranges of 60 were 10 to 11 s late for good.
It was 0 of 12 without the pause, and 0 of 6 with 0.4.0. It also came once in 56 cuts with no second fault.

**Cause.** A busy range often stops with its last write in one log. After reboots only [the third bound](../decisions/one-rule-for-age.md) can then age it, and that needs every voter's age.
The third voter had answered the others' doubts, so they could elect. But ages came only with votes or on request, and the poll did not wait for a voter that had fallen silent.

**Fix.** A replica in doubt asks for ages with each question, and a voter sends its age ahead of each answer. After reboots no election is possible without all those answers, so the winner has all ages.
The poll uses them for the voters that it has not heard.

An age from before the last write must not count: its voter may since have got the only receipt from after a freeze. So the question names the asker's last entry, the answer repeats it, and it counts only if the last write is no later.

| Option | Why not |
|---|---|
| Wait longer in the poll | Up to 2 s more of silence, and a voter that is killed never answers |
| Put the age into `KindLogEnd` | A new format, which would wait for the upgrade's finish. `KindAge` with no term is ignored by 0.5.0, so this needs no gate |

**Cost.** One more small message with each answer to a doubt, in ranges that have keys with times to live.

**Test.** The script `voter_that_falls_silent_makes_no_key_late`, with the kept bug `doubt-brings-no-ages`.
