# A key does not age while its range's nodes are down

**Open.**

**How it shows.** A review found it. A key has five minutes to live. All nodes are down for ten, and then it can still be read. [The promise](../docs/guarantees.md#how-late-a-key-may-expire) allows that, but a lock or a login then outlasts its time.

**Cause.** A range counts only time that one of its nodes has measured while it ran.

**What was tried.** Nodes now [keep the time that they had measured](bug-keys-expire-late-after-a-restart.md) across a restart. No fix is possible for a power cut: only a wall clock can say how long it lasted, and one that is set forward would expire keys early.
A process that restarts on a machine that stays up could go by `CLOCK_BOOTTIME`, if it can prove that the kernel's boot is the same. That was not tried, since a clone of a virtual machine has the same boot ID and another clock.
A new leader that had lagged, or been cut off, also loses the time since the range's last entry. Its followers could tell it theirs, which needs a new message and was not tried.
A tester of the fix found that a node loses that time too if it flushes an entry that carries none, such as a new leader's first, and crashes before its next save, within 5 s. An unchanged clock does not prove that no write came between,
since a write can carry no time either. So the replica's records would have to name the last entry that ended a lull, which is a new format and was not tried.

**Test.** The scripts `outage_makes_no_key_late` and `crash_after_an_election_makes_no_key_late`, which are expected to fail.
