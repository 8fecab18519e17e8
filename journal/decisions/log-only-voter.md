# A voter that has only a log

## The problem
A range whose majority needed a snapshot [was down for the whole copy](../bugs/majority-waits-for-a-snapshot.md): 10 s for five ranges of 230 MiB at 1 Gbit/s, and hours for a terabyte.
No faster copy cures that. The voter has to acknowledge entries before it has the data that precedes them.

What commits with its help is then in one copy of the data, and in a bare log. A small model, which took away any one disk in every state, had shown when that loses a write:
if the voter skips to an entry that has not committed, if a second voter skips too, or if a replica with data is removed meanwhile. It had no elections, splits or leases.

## The design
A replica that has been sending a needed snapshot for 250 ms invites its receiver to skip to the sender's applied entry. The receiver becomes a [waiting replica](waiting-replicas.md), and keeps its old data until the snapshot has come.
To it is attached an ordinary `Replica` that applies nothing and never campaigns. So votes, lease support, doubt and the checks for forks are the usual code, while the store, `drover recover` and a restart see only a log without data.
Package `logonly` has the rules. A voter may also [skip a long backlog](../bugs/majority-waits-for-a-backlog.md).

| Question | Chosen | The other way |
|---|---|---|
| How a second voter is kept from skipping | The sender allows it only while it knows, in memory, that another voter with data has all that has committed | Name the voter in the descriptor, as [was agreed](formats-of-0.3.md). That takes a change of the descriptor just when none can commit, and a new leader may make none until it has applied its predecessor's. It takes another to clear it |
| How no replica is removed too soon | Its acknowledgement commits no step of a move. One that commits therefore proves that a majority has all before it, with data | Forbid removals while the descriptor names a voter. If that voter dies in mid-move, the move cannot end, and no other can begin to replace it |
| Splits | It commits none either. The leader proposes neither while it needs such a voter | Have it apply splits without data. Its log of the whole would be the only second copy of the parts' last writes, and the whole's snapshot would drop that |
| If it has the longest log | It answers a pre-vote with the next MiB that the candidate lacks, as an append in the term of its last entry | Wait for its snapshot, and elect it. That is the outage again |

## A sender that has restarted
At first nothing was kept on the disk, so a sender that had restarted let nobody skip until it had heard from a voter with data. That was the voter that was down.

| Option | Why, or why not |
|---|---|
| Infer it from the vote: a replica that has not led since its last leader knows that one to have the data | No new format, but it leaves out the third of a node's ranges that it led |
| Note on the disk that the leader has counted a bare log, and take silence for a second copy | Silence is also what a new range, an only voter and an older log say |
| **Keep in the log what the replica knows in memory** | Kept. One bit in a byte that every record has. It is cleared, and synced, before a bare log's acknowledgement counts, which waited for a sync anyway |

A restart then changes nothing about the rule. The kept bug `restart-forgets-a-bare-log` has the script `second_voter_does_not_skip_after_a_restart`.

## How it is checked
The simulator fails a run in which a second voter skips past what only one has with data, or a change commits without a majority that has data. Ordinary seeds skip 0.15 times each.
So seeds from 10¹² on have short logs, long snapshots and nodes that fail in turn, and `TestLaggingVoters` runs them plain, with disasters, with copied disks and with transactions. They skip about once each.
Four kept bugs have a script each: `second-voter-skips`, `bare-log-commits-a-change`, `bare-log-keeps-its-tail` and `skip-forgets-support`.

Seeds found three mistakes that no script had:

| Mistake | How it showed |
|---|---|
| Requests were given to the voter, so that it could name the leader | **A wrong answer.** It has no sessions, and told the retry of a write from before a split that the write had not applied |
| The leader took the voter's match for data, after a late answer from before its skip | A second voter skipped. Only the index in an answer that itself shows data counts |
| The leader noted the whole of an acknowledgement of which Raft saw a part | It never asked again once the snapshot had come, and the range stayed down |

## On real nodes
Three nodes with 4,400 ranges and 766 MiB each, on links of 1 Gbit/s, took 4,600 writes a second. One came back from beyond the log, and another was killed 3 s later. The rest of the copy took about 6 s.
The slowest write took 3.0 s, the election included, and none ended as unknown. Such a run had taken 7.1 s, with a stop in place of the kill.

In a first run the node had no token, and 3,269 ranges stayed down until the killed one returned, long after the copy. Both voters had been up to answer its doubt, but each snapshot and each skip
began that afresh. The answers are now carried over: see the script `answers_outlast_a_snapshot`.

## What is left
The range waits for the copy, as it did, in the cases that [the bug](../bugs/majority-waits-for-a-snapshot.md) lists. The rules keep two copies, so a range with five voters would need stricter ones.
