# Five replicas

## The problem
With three replicas, one failure during a rolling restart stops ranges. Three was a constant with 41 uses, no move could only remove a replica, and a descriptor with over four was refused.

## Where the number lives
| Option | For | Against |
|---|---|---|
| In each descriptor, as [was agreed](formats-of-0.3.md) | A replica knows it without the member list | One more entry in every range at each change. Nothing in a replica needs it: "has enough voters to lose one" is still three |
| **A setting, which only the planner reads** | Descriptors keep their bytes | A range cannot refuse a wrong count, only one below three or above five |

The planner's operations name the generation that they were planned on, so a late one cannot add or remove a second time.

## Removing a replica
A move without a target begins at the joint configuration, and then takes the same two last steps as any move. So the source is demoted before it is removed, a leader that is the source hands over first, and any leader finishes it.
Raft allows a removal in one step, but that would have been a second path beside those. The leader begins only if the voters that remain have a healthy majority.

Adding the fourth and fifth goes at a drain's priority. At a repair's, the ranges that had lost a node would have queued behind all others.

## Ending a doubt with three answers
Any majority that a doubted voter was part of has one of any three others. So three answers from voters that are not in doubt show all that had **been decided**. They do not show a decision that is still open.
The silent voter may be a frozen candidate that holds the forgotten vote, and needs one more. It could later get that from a voter which lags, and overwrite what the rest had committed.

So the three must also have an entry that is newer than the leader's first answer. No such candidate has that, and none of them will vote for it. An idle leader appends an empty entry when the doubted voter asks.
The shortcut never lets it help elect, since three undoubted voters need no help. Nor does it hold in mid-move: the new voters may have gone on without those three.
This came from reasoning. No seed found it, and only a unit test pins it.

## What the checks found
| Check | Result |
|---|---|
| The simulator, with the number changing during faults: 160 seeds | One never settled. Zones of 3, 1 and 1 nodes got a limit of two replicas each, which has room for four. The lowest limit now counts nodes as well as zones |
| Then 800 seeds: plain, with disasters, with copied disks and with transactions | None failed. With five replicas in unequal zones the simulator does not judge shares |
| The planner's model, 1,200 ranges, six layouts, with a new planner on the way | 3 → 5 took 2,402 to 2,426 moves, where 2,402 is the least. 5 → 3 took up to 2,626 |
| Peers of 48 nodes in three zones | 20 at the median with five replicas, and 12 after going back |

**Not done.** Few peers were not tuned for five. The rules for [a voter with only a log](log-only-voter.md) still keep two copies, which matters only once three of five are out. What five cost a write was not measured.
