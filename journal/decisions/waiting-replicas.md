# A replica that has lost its data waits

## The problem
Until `054a3ef` any damage retired the whole store, and the node joined again as a new one. An independent check flipped one bit on each of two
nodes of three, in different ranges, and lost every range: each kept two perfect copies, and Drover threw them away itself.

The Raft log and the data are separate files. What a voter must never forget, its term, its vote and the entries that it acknowledged, is all
in the log. The data is only the result of applying committed entries, and any replica's result is as good as another's. So damage to the data
need not cost a replica its identity. [damage](damage.md) tells how storage drops the replicas that a bad block touches. This entry is about
what becomes of them.

## The design
A log whose data is missing, or too old for it, opens as a *waiting replica* (`store/waiting.go`). It runs no Raft, and asks for a snapshot.

- **Whom it asks.** It has lost its descriptor too. So it asks whoever writes to it, and the replicas named in any descriptor that the range map brings.
- **Who answers.** Any replica with data does, leader or not. With two of three replicas waiting there can be no leader until one of them has data.
- **Which snapshot will do.** Any that reaches the start of its log, however old. It then applies the rest from its own log, as after a crash.
- **What it tells the sender.** The start of its log has committed, and the request says so. The sender may hold those entries without knowing that.

A crash that undoes a split also leaves logs without data, and that case had a rule of its own. It is now the same state. Such a replica
asks for nothing until the node has applied what its logs knew to have committed at the start, since that usually brings it back.

## What was considered and not built
These were tried in a small model on the same Raft library before this work began, and were not built in Drover.

| Option | Why not |
|---|---|
| Give the replica a new ID, and repair it by a move | A node holds one replica of a range, so three nodes have no place for it. The move also needs a leader. |
| Let it vote and store entries while it waits | Safe, but it only shortens an outage in which a second replica is out too, and its log then grows without bound. It [was built later](log-only-voter.md). |
| Let it lead, since it may have the longest log | It cannot apply a change of membership. Merely by winning, it can commit the removal of the last sound copy. |

## How it is checked
The simulator's random runs fail reads, and let rot take any replicas on any nodes, as long as the range stays within the promise: some replica
with data can be brought up to date from the logs that remain. The simulator works that out from its own record of the disks, and counts
waiting replicas towards a majority when it probes availability. The first 1,500 seeds lost 1,925 replicas, and all came back.

Random runs turned out to be a weak check of the details. Five deliberate bugs were each given 500 seeds:

| Deliberate bug | Caught by a seed | Caught by the script |
|---|---|---|
| The snapshot resets the log, as Raft's own would | yes | `damaged_replica_keeps_its_log` |
| The replica takes only a snapshot that is past its log | yes | `damage_on_two_of_three` |
| The request does not say what has committed | no | `snapshot_must_reach_the_log` |
| The replica asks only those that write to it | no | `sound_replica_misses_a_move` |
| It takes a snapshot before undone splits are applied again | no | `damage_meets_undone_splits` |

## A wrong guess
Only a leader sends a snapshot to a learner, and that rule seemed safe to keep: a learner is never needed for a majority. But the sender's descriptor
may be old. In `sound_replica_misses_a_move` the only replica with data takes the waiting one for a learner, when it has long been a voter, and the
range stayed down for good. The 1,500 seeds had passed. Now a replica without a leader answers any member that has a log.

## What is left out
A copy from before a split does not heal the parts of that split if their logs have been truncated. Such data stays on the disk for as long as the
replica waits, so that an operator can still use it.
