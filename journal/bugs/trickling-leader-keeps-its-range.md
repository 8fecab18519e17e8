# A leader whose appends only trickle through keeps its range

**How it showed.** A leader's heartbeats passed, but only two of its appends a second. The other two voters were sound, and yet a write got no answer in 5 s. The simulator found it, with appends that a fault had held up.

**Cause.** A leader made way after 2 s without an acknowledgement. Each late one began that time afresh, however far behind it was, and also passed for a sign of overload.

**Fix.** A leader also times each follower's appends from when they are sent. A follower no longer counts toward its majority if one has been owed for 2 s, while that node has answered every probe of those 2 s within 200 ms, sync included.
Probes wait in the same queues as appends, so an overload makes them late too, and deposes nobody. The age of the oldest uncommitted entry would not tell the two apart. Nor does a follower that is catching up count as late for entries that it has not been sent.

**Why it is safe.** It only makes a leader step down, by the same path as before, which ends the lease first. A leader may do that at any moment.

**Cost.** One more meter for each follower. A leader whose appends trickle while its followers' probes are late too is left to the detection of slow nodes.

**Test.** The script `trickling_leader_makes_way`. `overload_causes_no_election` and `less_late_answer_deposes_no_leader` guard the other side.

A tester of the fix found that it [deposed a leader whose follower was catching up](catching-up-deposes-the-leader.md), which is mended.
