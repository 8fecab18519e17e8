# A write that is past its deadline can overwrite a later one, as a frozen leader wakes

Status: open.

**Found by** a [review of the simulator's allowances](../decisions/checking-late-writes.md). The fix for [frozen leaders](frozen-leader-applies-late.md) knew of it, and the manual did not.

**How it shows.** A put ends as unknown while its leader is frozen with its clock. After the deadline, and without a read, the program puts another value. That one arrives first, and succeeds. The first arrives 10 ms after the thaw, and overwrites it.
The manual says that an unknown write may apply "until its deadline".

**Cause.** The leader learns of lost time from heartbeats, and from the answers that confirm reads. Until the first of those arrives it judges deadlines by its own clock. Only reads wait for that word.

**Why it is open.** Each write would need a witness, which is a round trip more. A read of the key before the next write rules it out.

**Test.** The script `frozen_leader_logs_no_late_write_behind_a_later_one`, which holds back heartbeats.
