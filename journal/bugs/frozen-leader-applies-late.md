# A write applied after a read had ruled it out, if its leader was frozen

**Found by** [an independent check of reads](../measurements/check-of-0.5-reads.md), in 3,197 reads. 0.5.0 then put a condition into the manual, and the simulator held no write to its deadline in a run with a slow clock.
A later independent test of default settings showed it on a suspended virtual machine. A Go `Increment` with 300 ms ended as unknown, a read did not see it, and the program repeated it: **20 of 20 counted twice,** and 2 of 18 through the Redis port.

**Cause.** A deadline is a time on the leader's clock, which the sender derives from a reading of that clock. A machine that is frozen with its clock wakes with all its deadlines later by the freeze.

## The fix
Each word that confirms a read brings the follower's clock. The leader judges deadlines on its own clock, moved on by all that those words say it may have lost (`liveness/losttime.go`).
The same mistake was in five places, and each has a script and a kept bug:

| Where the lost time got through | Now | Script |
|---|---|---|
| The leader confirms a read, with the write in its log or on its way | It takes in the clock before the word counts. An answer from before is made again | `frozen_leader_holds_a_read_for_its_log`, `frozen_leader_refuses_a_write_that_was_ruled_out` |
| The asker confirms it, and the leader hears nothing | The answer looks 50 ms ahead, and names the latest that each follower's clock may read. A write with less left waits for a witness | `frozen_leader_fails_its_askers_check`, `short_freeze_keeps_a_deadline` |
| The read goes through the log, as `HGET` does | The next write waits for a witness | `frozen_leader_refuses_a_write_behind_a_logged_read` |
| The read is of another range of the transaction | The `Decide` needs a witness, which is asked for beside the `Prepare`s | `txn_frozen_home_keeps_a_deadline` |
| The frozen node only passes the write on | It takes its loss off the deadline | `frozen_forwarder_keeps_a_deadline` |

The simulator now holds every punctual write to its deadline (`operation.settledBy`), at any drift. It allows what was lost, and no more, only in the cases of the last section, which it [takes widely](../decisions/checking-late-writes.md).

## Designs that lost
They were reasoned through, and not built.

| Design | Why not |
|---|---|
| A witness for every write | A round trip each, and it misses a freeze after the append |
| Move the node's one clock on by the loss | Keys age by that clock. It would gain with the fastest peer, and expire them early |
| Give out readings of the corrected clock, so that no loss needs a date | Each peer's word is an upper bound. The second peer to show a freeze then counts it again, and so on for ever |
| Count only losses over a threshold | A deadline shorter than the threshold is not kept. Small losses are instead taken off all deadlines, until they fade |
| Refuse writes with under 50 ms left | Callers with short deadlines could never write |

## Cost
- `tools/cost`, least of five rounds on a crowded machine, in statements: a lone get 966 to 1,028, one of 96 from 506 to 515, one through the Redis port 1,949 to 1,991. Puts rose by about 1%. An answer has about 10 more bytes, and a question 16.
- A write waits one more round trip between nodes if it has under 50 ms left, or follows an unconfirmed read through the log. Its range's reads enter the loop while the first kind waits.
- For a second after a node has noticed a loss, it takes that off new writes too, since a request does not say how old its reading was. After a freeze of 3 s, Redis writes are so refused for a second longer.
- An asker whose follower is over 50 ms further away than the leader leaves its reads to the leader. So does a client of 0.5.0, and a new client at a node of 0.5.0.

## What no clock can show
- **Only one voter, or a follower that loses the same time.** To every node, that run is the same as one with no freeze and a write that was sent later. So is one in which the follower's clock is new to the leader, after a reboot during the freeze.
- **A later write can be logged ahead of the late one,** in the moment between the thaw and the first word. Reads still tell for good. To rule it out, each write would need its witness.
- A home that is frozen after its witness, and before a `Prepare` leaves, has a whole commit's time in which a heartbeat shows it. A witness after the votes would add a round trip to each transaction, and a stream of such `Decide`s would shut the queue, as `returning-write-needs-a-new-witness` does.
