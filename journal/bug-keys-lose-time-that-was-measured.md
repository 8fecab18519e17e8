# A key did not age while its process was down, or its next leader lagged

**How it showed.** A review found it, and scripts of the simulator show it. A key outlived its time by as long as its range's processes were down, although their machines ran. It also got back up to ten minutes if a quiet range elected a replica that had lagged, or, as a tester found, that had crashed within 5 s of an election or a `verify`.

**Cause.** A replica counted only time that its own process had measured, from when it had itself applied the range's last entry.

**Fix.** All that time is now in [lulls](bug-keys-expire-late-after-a-restart.md), which name an entry and hold only time that has really passed since.
- A voter tells its lull to the candidate (`wire.KindLull`). Some voter of each majority had the last entry when it committed.
- A replica records which of its last entries carry no time (`State.Timeless`), so a lull from before them still counts.
- A node with expiring keys notes `CLOCK_BOOTTIME` before each write of its log, and as it saves its lulls (`node/stamp.go`). At its next start it counts on from there. The note is in `/dev/shm`, since a disk can move to a clone of a virtual machine,
  which has the same boot ID and another clock. It counts only under the same boot ID, time namespace and user, and for the boot, log position and lulls that it names.

**Cost.** A new kind of message, which is not sent to 0.1.0, and a small record in ranges that have had expiring keys. A node that has had expiring keys makes one more system call for each sync of its log, and leaves 52 bytes in `/dev/shm/drover-CLUSTER-NODE`, which may be deleted.
[Time that no clock has measured](bug-keys-do-not-age-while-down.md) is still lost.

**Test.** The scripts `dead_process_makes_no_key_late`, `crash_after_an_election_makes_no_key_late`, `lagging_leader_makes_no_key_late` and `told_lull_makes_no_key_early`, `TestAStampCountsOnlyForWhatItNames`, and on a real process `TestAKeyAgesWhileOnlyItsProcessIsDown`.
