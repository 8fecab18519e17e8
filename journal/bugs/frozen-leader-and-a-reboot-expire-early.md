# A key expires early after its leader was frozen, and all machines have rebooted

Status: open.

**How it shows.** An independent check found it by reading the rules for receipts, and then with a script. n2 and n3 are down, and the leader n1 is frozen with its clock for ten minutes. n2 returns, n1 wakes and is still the leader,
and a key is given five minutes. All machines lose power, and n1's date, which the freeze had left behind, is right afterwards. The key is gone a second after it was written. Only one wall clock has jumped, so this breaks the promise.
No seed has found it: a seed's outage comes five seconds after all faults have ended, when every voter has caught up.

**Cause.** A voter that lacks the last write counts towards the majority by an earlier receipt from the same term, on the argument that the leader lost no time between the two entries. Here it lost ten minutes. n3 truly says that
its entry is ten minutes old, n1 says the same of the last write by mistake, and together they outvote n2. A boot clock that knows the last write would overrule them, but none is left.
By the same reasoning, which no script has checked, a write that only the frozen leader has logged needs no wrong date at all. Its client has had no answer by then, but a retry may get one.

**What was considered.** None of these was built.

| Fix | Why not |
|---|---|
| Count only receipts from the last write on | A busy range often stops with its last write in one log. Its keys would be late by the whole outage, with no clock wrong. This is the kept bug `expiry-needs-last-write-everywhere` |
| Count an earlier receipt only if no voter that has the last write dissents | Then a busy range is late whenever such a voter's date has gone back, which is far commoner. It also leaves the case of the write that only the leader has |
| Have the leader step down when it finds that it has lost time | It cannot tell if its followers have restarted, and it may log a write before it hears from them |
| Record in the log each entry after which a follower's support has lapsed, and void older receipts as a new term does | This looks right for every write that was acknowledged, since no freeze of over a lease goes without such a lapse. It needs a new format of the range's state |

**Test.** The script `frozen_leader_and_a_reboot_make_no_key_early`, which is expected to fail.
