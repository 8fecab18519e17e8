# A key does not age while its range's nodes are down

**Open.**

**How it shows.** A review found it. A key has five minutes to live. All nodes are down for ten, and then it can still be read. [The promise](../docs/guarantees.md#how-late-a-key-may-expire) allows that, but a lock or a login then outlasts its time.

**Cause.** A range counts only time that one of its nodes has measured while it ran.

**What was tried.** Nodes now [keep the time that they had measured](bug-keys-expire-late-after-a-restart.md) across a restart. No fix is possible for a power cut: only a wall clock can say how long it lasted, and one that is set forward would expire keys early.
A process that restarts on a machine that stays up could go by `CLOCK_BOOTTIME`, if it can prove that the kernel's boot is the same. That was not tried, since a clone of a virtual machine has the same boot ID and another clock.
A new leader that had lagged, or been cut off, also loses the time since the range's last entry. Its followers could tell it theirs, which needs a new message and was not tried.

**Test.** The script `outage_makes_no_key_late`, which is expected to fail.
