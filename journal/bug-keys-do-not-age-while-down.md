# A key does not age while its range's machines are down

**Open. No fix is possible.**

**How it shows.** A review found it. A key has five minutes to live. All machines are off for ten, and then it can still be read. [The promise](../docs/guarantees.md#how-late-a-key-may-expire) allows that, but a lock or a login then outlasts its time.

**Cause.** After a power cut of a second and one of a year, the nodes have the same bytes on their disks, and clocks that have just begun. Only a wall clock differs, and one that is set forward would expire keys early.
In the first case the key must live, so it lives in the second too.

The same holds for a process whose `/dev/shm` has not outlasted it, as in a new container, or on a system other than Linux. Its disk may have come from a clone of the machine, with the same boot ID and a clock that is behind.
And a range cannot wait for the one replica that knows more, if that is down.

**What was done.** Nodes [keep the time that they had measured](bug-keys-expire-late-after-a-restart.md) across a restart, [count the time for which only their process was down, and tell it to the next leader](bug-keys-lose-time-that-was-measured.md).

**Test.** The script `outage_makes_no_key_late`, which is expected to fail.
