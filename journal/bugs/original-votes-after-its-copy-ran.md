# A directory votes although its copy has run on another machine

It is fixed for copies that read the files on the original's machine. For snapshots no fix can exist, so that is closed as a limit, and the loss is reported. An independent attempt to break the proof failed.

**Who found it.** A review of the manual's assumptions. It is what [the stale tokens](stale-token-vouches.md) left.

**How it shows.** C is down. B is stopped, copied to another machine, trusted there, and acknowledges a write with A. Then A and the copy stop, and an operator starts C and B's original, whose machine has not rebooted.
Its token fits, so the two elect a leader that lacks the write.

**Cause.** Only the copy and A know of the copy's run. We first wrote that to C and the original this is exactly a restart of two processes while A is down, so that no rule could tell the two apart.
That overlooked the making of the copy, which happens on the original's machine, and reads every file.

**Fix.** Each boot writes the file `tripwire`, which no node reads, with a time of access in the year 2000. A start that finds a later one is in doubt, whatever its token says.
The usual `relatime` records that read, since the time is before the file's others. The file is new at each boot, or a second `rsync` would skip it.

A mount with `noatime`, or `tar --atime-preserve`, leaves that time alone. But the read still brings the file into the kernel's cache, which lasts just as long as the token.
So on Linux each boot also takes the file out of the cache, and a start asks whether it is back: by `mincore`, and by `cachestat`, which also tells of a page that has since been pushed out for room.

**Cost.** A boot has one more sync. After a backup tool or a scanner has read a node's files, its next restart is in doubt, and waits if another voter is down.

| Not chosen | Why |
|---|---|
| The time of access of a directory, which even a reflink copy must list | `du` and `find` list it too |
| The file's `ctime`, which would catch `tar --atime-preserve` | Containers often run `chown -R` before each start |
| A token that ends some seconds after its process, and a `trust` that waits as long | We called this sound for every kind of copy, but it does nothing if the original was only paused. And if two of three processes are down for that long, the first to return no longer brings the range back: an ordinary fault would pay for a rare mistake |
| No token on a mount with `noatime` | The same, for all who mount so |
| Doubt for the only node of a cluster too | Each backup of its files would make its next restart wait for the operator |

**What is left.** A copy that leaves no trace: a snapshot of blocks, or a reflink. Without times of access, so does a read that bypasses the cache or drops its pages, as on ZFS, or one whose page the kernel has forgotten.

**No fix can exist for those.** Take three runs, in each of which C is down at first.

| Run | What happens | What is promised |
|---|---|---|
| 1 | B's machine is gone. Its latest disk starts elsewhere, and is trusted | A and it confirm a write, without C or the old machine |
| 2 | There is no copy. A stops. C returns, and B's process restarts or wakes | B and C answer a read, without A |
| 3 | Run 1 with a snapshot. A and the copy stop. Then as in run 2 | The read sees the write |

Until they stop, A and the copy get the same input in runs 1 and 3, so they confirm the write. B and C get the same input in runs 2 and 3, since the snapshot changes nothing that they can read. So they answer without it.
Only `trust` while a voter is down, or a majority's answer while one is, could be given up. A timer does not help, since a pause has no bound.

**The loss is reported** as soon as one of A and the copy meets one of B and C. We ran those meetings on real nodes, with a restarted and with a paused B. Only that of A and C had warned.

| Meeting | Was silent because | Now |
|---|---|---|
| The copy and C | A copy that finds its original running is taken for an idle clone, and retired before it meets a peer | It first hands its [records of trust](trusted-old-disk-raises-no-warning.md) to all who answered it |
| A or the copy, and B | A node held such a record only against its sightings of others | A store that was free to vote also holds it against its own history |

A first try at the second row asked only the running store, and missed one run of two: A's refusal can retire B before A's notes arrive. So the identity that was set aside counts too.
That has no position of the log, so a B that was only paused, and loses this race, leaves the warning to C.
Like the others, this warning proves only that two copies could vote. From four nodes on, any other node that saw the copy run, and is up, has the original retired.

**Tests.** `TestForgetfulVoterWhoseCopyRanOnAnotherMachine`, `TestForgetfulVoterWhoseCopyLeftNoTimeOfAccess`, `TestATrustedCopyThatFindsItsOriginalRunningIsReported` and `TestAnOriginalThatHearsOfItsTrustedCopyWarns`.
`TestAVoterWhoseCopyLeftNoTraceIsReported` lets the original vote, and demands the warning.
