# A key can expire early if its leader and a follower are frozen together, and all machines then reboot

**Who found it.** We did, by reasoning about [the fix for a leader that is frozen alone](a-key-logged-on-waking-can-expire-early.md). A script then showed it. It has not been tried on real nodes.

**How it shows.** n3 is down. n1, the leader, and n2 are frozen with their clocks for ten minutes, as two guests of one host might be. They wake, and give a key five minutes.
All machines reboot before n3 has caught up, and n1's date is right afterwards. The key is gone at once. That is also so if the write comes five seconds after the waking, or if n2 returns too, with its date still behind.
If n1's date stays behind, the key lives.

**Cause.** n2 is the write's witness, and has lost the same time as n1. So no receipt shows the freeze. n1's date has jumped by it, and n3's earlier receipt is truly as old. They are a majority.

**Why it stayed open in 0.4.0.** Take another history: nobody is frozen, n3 stops just before the same write, and the power is then off for ten minutes. n1 and n3 have the same disks and dates in both.
There the key must be gone, since keys age while their nodes are down, whatever a minority of clocks say. So any rule is early in the one or late in the other.

| Tried or considered | Why not |
|---|---|
| Count no receipt from before the last write | Tried. The script passes, and `busy_range_ages_in_an_outage` fails: a busy range nearly always stops with a voter behind, so its keys are late by a whole outage with no clock wrong |
| [The pace of a majority](fast-clock-expires-keys-early.md) | Built, and no help: the two frozen clocks are the majority |
| Have every live voter witness a write | Not built. With the rule below it should close the bug. But each write with a time to live would wait for the farthest follower, and for 1.2 s whenever one fails |

**Narrowed.** Each replica now voids earlier receipts, once, when a voter's node has sent no heartbeat for 1.2 s (`Clock.noteSilence`). A leader does so by an empty entry before its next write, so that a follower which lacks that write still counts.
So the bug needs the reboot to come before n1 or n2 has logged anything with n3 missed, as within 1.2 s of their time. Before, n3 could have been down for any time.

We had rejected this, since keys would be late if n3 had been down and n2 boots last. That was wrong: after a reboot a range waits for all its voters, unless an operator gives `trust`.

**What that costs.** One entry in each range with deadlines that is written while a voter is away. If all then reboot, and one of the other two stays down or has a date that went back, keys are late by the outage.
By the argument above, any fix has that price. The manual already listed the case.

**Fix.** We chose the side: early never, and late where it cannot be told. A receipt from before the last write now counts only if all voters have answered, and then the least age of all counts.
[One rule for a range's age](../decisions/one-rule-for-age.md) has the rest. It replaces the note of silent voters.

**Tests.** `leader_and_witness_freeze_together` failed before. So did `TestNoKeyIsEarlyWhateverWasFrozen`, which draws such histories at random.
