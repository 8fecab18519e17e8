# Repair that finishes, and moves that give way

A review of `054a3ef` on real processes found five ways in which copying a replica went wrong when a node was neither healthy nor dead.
The simulator had found none of them, because it replaced the rules for accepting and pacing a snapshot with a stand-in that accepted
everything at once. All figures here are from one shared machine with a load average of 30 to 70 on 32 cores, so latencies mean little.

| Case | At `054a3ef` | Now |
|---|---|---|
| A voter returns to a nearly full disk, and needs a snapshot | None taken in 90 s | It catches up, and the range survives the loss of another node |
| The only spare nodes are nearly full, and the range fits on one | No repair in 90 s | Repaired; the whole test takes 15 s |
| Two spare nodes refuse the range, and a third would take it | Not repaired in 90 s, in 2 runs of 3 | The planner knows which has room, and tries every target in turn |
| A learner's disk stops, under 5,000 writes a second | 48 writes a second for 27 s; 48,973 failed | At least 4,764 a second; none failed; abandoned after 5 s |
| A range of 256 MB, written at 20 MB/s, loses a node with `move-rate 3.3MiB` | Abandoned 3 times in 150 s, and not repaired | Repaired in 47 s, and in 85 s in a second run; no write failed |
| A fourth node joins with a new zone name, under `moves pause` | It gets all 20 ranges at once | None while paused, and then an equal share |

The tests are in `internal/e2e/moves_test.go`; the two with heavy writes need `-hot-moves`. Both repairs of the hot range had a spell of two seconds with few or
no writes, before the unpaced snapshot began, and so had the run of the old code. We did not find out why, nor why the second repair took longer.
A change of leader would explain it, since a new leader starts again with a paced snapshot.

## Room
There was one level, "nearly full", and it refused every snapshot. But nearly full is the usual state just before a growth, and a voter's snapshot
replaces data that the node already holds. `ranges.Room` now gives each need its own level ([the table](../../docs/operating.md#nearly-full-disks)), and the planner
and the receiver both use it.

For repairs we weighed three levels. Stopping at nearly full leaves ranges with two copies while there is room for a third. Going down to the reserve
lets the loss of one node fill every other, and a full cluster takes no writes. We chose halfway. That is a judgement, and not a measurement.

Knowing the room does not cure every loop, since a target can fail for other reasons. The planner remembered only the last target that had failed, and so
alternated between the best two. It now remembers all of them until each has had a turn.

## The throttle is gone
When a learner did not gain on its range, the leader allowed one byte of writes for every two that the learner took, and one write each 20 ms if it took none.
That is the 48 a second. No test covered it.

We first meant to keep it for repairs and drains, and to lift it when the learner stopped. That needs a limit for how long a learner may be silent, and another for
how slow it may be, or a learner behind a bad link holds its range to half of that link's speed. And it gains nothing that lasts: the throttle ends at promotion,
and a node that could not keep up as a learner falls behind again as a voter. So we removed it.

- A move makes progress only when its learner comes nearer to the leader than it has been. It is abandoned after 30 s without that, or 5 s if the learner's node or disk has stopped.
- A repair promotes a learner that follows the log without gaining, if the other voters make a healthy majority. A slow voter lets the range outlive another failure, and a learner does not.

Our worry was a range that is written as fast as it can be, since its learner might then never gain. With 200 clients writing 1 KB values to one range without a pause,
a cluster grew from one node to three in 15 s (20 s with the old code), and drained a node in 6 s (6 s), with no move abandoned. One run each. With 200 ms added to every
sync of the only spare node, the repair of the hot range ended 16 s later, and the range took its 5,000 writes in each of them.
`bench chase --short` made its 3 moves in 27.6 s with one snapshot each, kept 621 MB of log, and failed no request. It missed its limit of 8 ms for the hot range's p99 with 34 ms,
but that figure was 2,392 ms before the moves began, so the run says nothing about latency.

**What is left.** A range with one voter cannot promote a learner that is behind, since it would need it for every write. A drain does not swap a good voter for one that is behind.
Both are abandoned and tried again for as long as the target is slower than the range.

## A snapshot that writes outrun
At 3.3 MiB/s a range of 256 MB takes 74 s to copy, and after 40 s it has written the 768 MiB of log that a move may hold back. The options were:

| Option | Why not |
|---|---|
| Slow the range's writes | It fails requests in order to spare their latency |
| No limit on the log for a repair | The node's own limit on its log then drops the entries, and the copy starts again all the same |
| Lift the pace in mid-stream | It saves the first try's bytes, but needs a new frame, and comes too late once the node's limit has dropped the entries |
| **Send it again, unpaced** | Chosen. It reuses the priority that a range without a majority already has |

This overrides an operator's `move-rate`, which we did not like. But the log that piles up during the copy has to be sent too, and that was never paced, so
the slow copy was saving nothing. The same rule ends a loop that the review had not listed: a returning *voter* whose snapshot is outrun, where no move exists to be abandoned.

## Zones
Spreading over zones had the priority of a repair, and its limit came from the number of zone names alone. It is now balancing, and the limit depends on
[the zones' sizes](../../docs/internals/rules.md#zones).

Our first rule was that the small zones must have half as many nodes as the largest. In the simulator, 10 of 1,285 seeds then ended without their zones apart. With its seven nodes
at most, those are clusters like 3, 2 and 1, where anyone would expect separation. So the rule is now stated as a cost: surviving the loss of a zone is worth twice an equal share,
and two zones, which cannot survive it, are worth no extra.

A rule that goes by sizes alone has a trap: growing one zone of three would quietly end the separation that the cluster had. So a limit that every range already meets stays.
The planner works that out from the descriptors, and needs no memory. One range with two replicas in a zone is enough to end it; `drover moves` then says so.

## The simulator runs the shipped rules
The queue, the slots, the room and the byte budgets moved to `transfer/flow`, which takes the time as an argument. The pace itself is unchanged. Simulated ranges are
tiny, so each 256 bytes of them pay for one chunk. Random runs now draw nearly full disks, slow moves and pin limits of 200 bytes or 2 KiB. At the end of a run those stay in force while
clients go on writing, and every range must answer and get back three voters.

Before the planner was changed, that check failed 2 of 1,500 seeds, both with a nearly full node as the only target. Afterwards 6,000 seeds passed. Writing the scripts showed two more bugs:

- A voter's snapshot kept its slow pace when another voter failed meanwhile, so the range was down until it ended (`paced_snapshot_becomes_rescue`).
- A learner that stored its log but applied none of it was promoted. Its lag was measured in the leader's log, which had dropped those entries (`learner_cannot_keep_up`).

The simulator's pace sees sync latency and stalled storage, but not write latency, and no simulated snapshot is large enough to need one of the three slots for large ones.
