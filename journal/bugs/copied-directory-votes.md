# A restored or cloned directory helps to elect a leader that lacks a write

**How it showed.** A and B confirmed writes that C lacked. A stopped, B came back from a copy of its files, and B and C served the old values. The writes stayed lost when A returned.
A clone of B across a partition gave two leaders. `tools/check` showed both, as `disk-old-unseen` and `disk-clone-apart`.

**Cause.** Only a peer that had seen the store since the copy could tell it from a crash. That peer may be down, may have heard no heartbeat in time, or may have restarted before it saved what it heard.

**Fix.** A copy of files leaves traces in the copy. `identity.json` keeps a *seal*: the inode and change time of `LOCK`, the inode and birth time of the log's mark, and whether the mark's two times agree.
A crash, a power cut and a rename keep it. `cp`, `tar` and `rsync` do not, even in place, unless they leave `LOCK` and [the store's label](restored-store-keeps-its-seal.md) alone and overwrite the mark without setting its time: that is as good as a copy of blocks. A store whose seal is broken is *in doubt*, across restarts, until each replica has caught up with a leader.
Whatever a replica has forgotten, some other voter took part in, so (`replica/doubt.go`):

- It helps to elect only a log that is no shorter than that of *every* other voter. Their logs are exact and durable, and their sightings are neither.
- It counts toward a leader's commits and lease only once no other voter has a later term. Otherwise a leader that was paused before the copy would wake to a majority.

`status` has a `Warning` for such a node, which says what to do. If the missing voter is gone for good, the operator creates `trust-copy` in the directory. It is a file that the running node
takes away, and that a start deletes unread, because a flag would stay in a unit file and vouch for the next copy too.

The replica asks the others where their logs end, with two new kinds of message. The answer carries a descriptor, since the copy's own may list voters that are gone, and a voter without data answers too.
A first version listened only to pre-votes. In the simulator, whose `TestCopies` puts most restarted nodes in doubt, that left a range without a leader for good in 12 seeds of 301.
It remains the way with [a voter that runs 0.1.0](copy-waits-for-an-old-voter.md). A range's only voter [waits for the operator](copy-of-a-lone-node-serves.md).

**Cost.** Nothing for a write. A sound copy that starts while another voter is down leaves their ranges refusing, until that voter returns or the operator vouches. The same holds after `chown -R`, `chmod -R` or a hard link to
`LOCK`, and on a file system without stable inode numbers. A directory has no seal on a system other than Linux, nor until this version has started in it, when [fewer traces are found](copy-from-the-first-version-votes.md).

A range [also waits](copy-waits-for-a-rotten-entry.md) if the longest log is that of a voter whose last entry has rotted, since the copy may have helped to commit that entry. Only the operator can decide that, with `trust-copy`.

Doubt also covers [the replicas that the original gained after the copy](copy-votes-with-a-later-replica.md).

**Test.** `TestCopies`, `TestACopyElectsOnlyTheLongestOfAllLogs`, `TestACopyCountsOnlyForTheLatestLeader`, `TestACopyAsksTheVotersOfTheLatestDescriptor` and `TestASealOutlastsARestartButNoCopy`. On real processes, the tests `TestForgetfulVoter...`, `TestACopyDoesNotFollowADeposedLeader` and
`TestACopyWaitsForTheMissingVoterUnlessItIsTrusted`. The tests `TestForgetfulControl...` show that a kill or a power cut with another node down still serves, and that directories can still be moved.
