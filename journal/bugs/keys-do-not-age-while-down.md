# A key did not age while its range's nodes were down

**Fixed** by [receipts](../decisions/receipts.md), which trust one boot clock or a majority of wall clocks. The rest of this entry is from when it was thought impossible. Its proof holds, and
assumes that no number of wall clocks may be trusted. The clone with a boot ID in common is now a stated assumption.

**How it shows.** A review found it. A key has five minutes to live. All nodes are down for ten, and then it can still be read. [The promise](../../docs/guarantees.md#how-late-a-key-may-expire) allows that, but a lock or a login then outlasts its time.

**Cause.** After a power cut of a second and one of a year, the nodes have the same bytes on their disks, and clocks that have just begun. Only a wall clock differs, and one that is set forward would expire keys early.
In the first case the key must live, so it lives in the second too.

Where only the process was down, its machine's clock has run on. But nothing in the directory can prove that it is the same clock: the disk may have come from a clone of the machine, with the same boot ID and a clock that is behind.
And a range cannot wait for the one replica that knows more, if that is down.

**What was done.** Nodes [keep the time that they had measured](keys-expire-late-after-a-restart.md) across a restart, and [tell it to the next leader](keys-lose-time-that-was-measured.md).

**What was tried and undone.** A node noted `CLOCK_BOOTTIME` in a file in `/dev/shm`, which does not move with a disk, and counted on from there at its next start. Keys then aged while only the process was down.
But a node must write nothing outside its `--dir`. The file stayed behind for every node for ever, it added a write to every sync of the log, and it staked "never early" on a file that the store does not own.
That is worse than a lateness that the promise allows.

**Test.** The script `outage_makes_no_key_late`, which was expected to fail until the fix, and `TestKeysAgeInAnOutage`. A process that dies alone loses its time in the same way, so the tests of the undone fix went with it.
