# Keys age by one boot clock, or by a majority of wall clocks

The rules by which a leader weighs receipts have since been replaced by [one rule](one-rule-for-age.md).

## The problem
A range's clock counted only what running processes had measured. On three nodes of 0.2.0, a lock with 8 s to live was still there after 12 s of outage, and a restore brought back a login that had expired.
Deadlines also crept by 1%, which is 7 hours in 30 days. [We had called the first impossible](../bugs/keys-do-not-age-while-down.md), since only a wall clock can tell a second's power cut from a year's, and none was trusted.
But everything else in Drover trusts a majority, and for a lock or a login a late end is the worse error. [protocol.md](../../docs/internals/protocol.md#from-one-leader-to-the-next) has the rules.

## Where a replica keeps the time
It needs a time *after* its last write was proposed, which must survive a power cut that comes right after the acknowledgement. Only the last option was built.

| Option | Why not |
|---|---|
| The file of lulls, with a wall clock added | It was written every 5 s. A lock that is taken just before the outage is not in it, nor is any busy range. It also walked all ranges with deadlines on a timer |
| That file, and the range's own clock for the entries since | The same for a range's first deadline, or a new leader's first seconds. And a leader that was frozen in between would make keys early |
| A file that promises "nothing is appended after T" | Keys are late by its period, and the log must stop whenever the file cannot be written |
| The leader's date in each entry | Everyone then compares their clock with that one, and if it was behind, a majority of right clocks expires keys |
| The state that the engine keeps | It is flushed much later, and a replay looks like a fresh arrival |
| **A receipt in the log's record** | Chosen. Each record repeats its group's state, so the receipt is synced with the entry, and outlives truncation and the recycling of segments with no new code |

A follower appends an entry before it has applied the earlier ones, so it cannot add up "time since the last entry". Entries of ranges with deadlines therefore carry the clock's reading, as a negative elapsed time.
That also tells the follower to keep a receipt, so it needs no gate of its own. Version 0.2.0 would misread such an entry, but cannot read the record that holds it, and the gate keeps both from it.

## Which receipts count
A receipt from before the last write must not count by itself: the clock may have lost time in between, and making that up expires the newer key early. The mark is the last *write*, and not the last deadline, because clients' stamps count on from a write's answer.

**Our first rule was too strict.** Voters that lacked the last write could only second a time that a voter with it had proposed. Of 400 seeds with a full outage under load, three had a late key.
In one, the last write was in one log, on the node whose date had gone back, so nobody proposed anything. Two laggards of the same term now outvote it. They rest on the old leader's clock not having stood still between two entries,
so they give way to any boot clock that knows the write. In another, a voter was two terms behind and another's date was wrong, which no rule can settle: the check now lets replicas catch up before the outage.
The third was not traced to its end. Its trace showed a voter that had just caught up by a snapshot, and such a voter had no receipt. It now gets one, and the failure has not come back.

**One of our scripts was wrong.** It stepped three clocks in three outages, each within a millisecond of the election before. One voter had no new receipt yet, so two clocks had jumped, and the key expired, as the rule allows.
So the assumption counts from ten minutes before an outage, which is how old a receipt may be.

## What was left out
| Idea | Why not |
|---|---|
| Wait until the kernel says that its clock is synchronized | Asking takes `adjtimex`, for which a hardened service may be killed, and machines without a daemon never say yes. The unit waits for `time-sync.target`. A receipt dated before 2020 vouches for nothing, and a node logs what it makes of a reboot |
| Hold back sweeps after a large jump | A key that anyone has seen expired may not come back, so the kept bytes could serve nobody |
| Believe a majority's wall clocks without a reboot too | It would count the time for which all machines were frozen. But then a step of all dates would expire keys on a cluster that was only restarted |
| Keep lulls until the upgrade is finished | Two mechanisms. Without them, a quiet range can lose up to ten minutes at a crash in that time |
| Poll the survivors in `recover` | A rebuilt range begins without receipts, and loses its outage |

## Backups
| Whose clock dates the keys | One wrong clock |
|---|---|
| The node that reads or loads a part | Expires or revives all keys of its parts |
| The machine that runs the command | The same for all keys. Backups of 0.2.0 have nothing better |
| **The median of all nodes and that machine** | Does nothing. A tie goes to the longer life, so that holds for a cluster of one node too |

A part has one date, and its records count from that. So the files keep format 1, and 0.2.0 restores them, with keys that are later by the 5 s at most that a part takes. A backup reads the dates at its end and counts back,
and a restore reads them first and counts on. If the command's own machine is frozen meanwhile, keys are then late and not early.

## Measurements
Three nodes on one machine, killed and not rebooted. One run each.

| | 0.2.0 | Now |
|---|---|---|
| Creep of a deadline in 20 s | 198 ms | 10 ms |
| A lock of 8 s after 12 s down | There | Gone |
| A far deadline has moved, after that outage | 13,311 ms | 8 ms |
| And after a restore of an earlier backup | 16,825 ms | 8 ms |

6,000 seeds had 2,685 full outages under load, and 27,687 steps of a wrong wall clock. No key was early or late.

**Costs.** By the encoding, a record of a range with deadlines grows by about 30 bytes, and its entry by 3 to 5. Each append there reads two clocks and allocates once. A new leader of such a range takes one more round trip before its first write,
and may wait 2 s if its voters differ and a live one is silent. A boot clock may now gain only 0.05%, where it could gain 1%.

Other ranges pay for decoding one entry's header in each append. The store's benchmark of plain writes ran four times each way, in turns, on a machine that was busy with other work. These are the lowest and highest, in ns.

| | Before | After |
|---|---|---|
| Among many ranges | 47,509 to 53,718 | 41,051 to 46,025 |
| Conditional | 36,133 to 47,690 | 46,619 to 55,581 |
| To one busy range | 4,175 to 5,401 | 5,162 to 6,088 |
| Alone | 23,477 to 27,175 | 26,797 to 32,121 |

Three rows got slower and one faster, all by far more than that decoding can explain. So this settles nothing, and should be repeated on an idle machine.
