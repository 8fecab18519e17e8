# A key expired early after its leader was frozen, and all machines had rebooted

**How it showed.** An independent check found it by reading the rules for receipts, and then with a script. n2 and n3 are down, and the leader n1 is frozen with its clock for ten minutes. n2 returns, n1 wakes and is still the leader,
and a key is given five minutes. All machines lose power, and n1's date, which the freeze had left behind, is right afterwards. The key was gone a second after it was written, although only one wall clock had jumped.
No seed found it: a seed's outage comes five seconds after all faults have ended, when every voter has caught up.

**Cause.** A voter that lacks the last write counted towards the majority by any earlier receipt from the same term, on the argument that the leader lost no time between the two entries. Here it lost ten minutes. n3 truly said that
its entry was ten minutes old, n1 said the same of the last write by mistake, and together they outvoted n2.

**Fix.** n2 had the evidence: an entry came ten minutes after the one before, and had advanced the clock by half a second. So each receipt sums what its replica has seen the clock lose, beyond the creep. Over half a second it
starts again from that entry. An earlier receipt from before that entry is void, and a later one counts for that sum less. A result that rests on an earlier receipt waits for the other live voters, since one of them could void it.

A first version summed ages, which are never under a millisecond, and would have made a busy range look frozen every 500 entries. That was noticed before it was committed.

| Also considered, and not built | Why not |
|---|---|
| Count only receipts from the last write on | A busy range often stops with its last write in one log. Its keys would be late by the whole outage, with no clock wrong |
| Count an earlier receipt only if no voter that has the last write dissents | Then a busy range is late whenever such a voter's date has gone back, which is far commoner |
| Have the leader step down, or log an entry, when a follower's support has lapsed | It can log and answer a write before that takes effect |

**Cost.** A receipt is about five bytes longer, and is decoded at each append to a range that has deadlines. That was not timed. An entry that is over half a second late on its way looks like a freeze. That makes keys late only if
all machines reboot while the third voter lacks it, and one of the other two has a wrong date or stays down.

**What is left** is an assumption in docs/guarantees.md: some follower must have seen the freeze, and must answer. If only the frozen leader has logged the write, every disk and clock is as it would be had the write come
before a longer outage. To tell those apart, each write with a time to live would need a round trip before it is logged. A follower also understates a loss by as much as its last entry before that was delayed.

**Tests.** The scripts `frozen_leader_and_a_reboot_make_no_key_early` and `laggard_waits_for_the_voter_that_saw_a_freeze`, and `TestAReceiptNotesTheTimeThatItsClockLoses`.
