# A write that is past its deadline can overwrite a later one, as a frozen leader wakes

Status: open.

**Found by** a [review of the simulator's allowances](../decisions/checking-late-writes.md). The fix for [frozen leaders](frozen-leader-applies-late.md) knew of it, and the manual did not.

**How it shows.** A put ends as unknown while its leader is frozen with its clock. After the deadline, and without a read, the program puts another value. That one arrives first, and succeeds. The first arrives 10 ms after the thaw, and overwrites it.
The manual says that an unknown write may apply "until its deadline".

**Cause.** The leader learns of lost time from heartbeats, and from the answers that confirm reads. Until the first of those arrives it judges deadlines by its own clock. Only reads wait for that word.

**What was tried.** Every write waited for a follower's word from after its arrival (`9ab34ef8`). That passes the script, and costs each write a round trip between nodes.
Three nodes on three cores of a crowded machine, over loopback, with `SET`s through the Redis port, in three alternate runs:

| | As it is | With a witness |
|---|---|---|
| One caller, writes a second | 1,688, 1,660, 1,442 | 1,514, 1,395, 1,181 |
| 50 callers | 23,112, 23,319, 14,767 | 24,242, 17,868, 15,056 |
| Their quickest write, in ms | 0.46, 0.46, 0.68 | 0.78, 0.75, 0.59 |

Between machines, and more so between zones, that round trip is most of a write's time. It was taken back. These were only reasoned through:

| Design | Why not |
|---|---|
| A witness for a write that was sent in the leader's future, by its sender's reading | One comparison. But a reading lasts a second, and one from after the thaw has lost the same time. So it covers no real suspension |
| A witness for a write that was sent before one that is logged already | Concurrent writes arrive so all the time. To ask it only of the same key takes a table that every write updates, and a busy key would hold up its range |
| Clocks in Raft's acknowledgements | The late write can be logged before the first of those |

A read of the key before the next write rules it out.

**Test.** The script `frozen_leader_logs_no_late_write_behind_a_later_one`, which holds back heartbeats.
