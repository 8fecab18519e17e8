# Using etcd's Raft for 70,000 groups

**The problem.** `go.etcd.io/raft/v3` expects a tick every 100 ms and heartbeats per group. At 70,000 groups that is
1.4 million messages a second before any client has asked for anything. We wanted the library's decade of testing
without its clock, and without a fork.

**What we do.** `Tick` is never called. `internal/replica` drives all that a tick would:

| Raft would | We do |
|---|---|
| Time out and campaign | Campaign when the node-pair promise ends ([liveness.md](liveness.md)), voters taking turns |
| Send heartbeats | One hand-made heartbeat to a follower that is up and still lacks something, then silence |
| Step down without a quorum | Step `MsgCheckQuorum` twice when no majority of nodes is live |
| Give up a transfer | Never resume: after `MsgTimeoutNow` has left, the only way on is a new term |
| Send `MsgSnap` | Nothing: snapshots bypass Raft |

Each duty calls `due(t)`, which says whether the time has come and otherwise sets the replica's one alarm. No duty has a
timer of its own to forget to cancel.

## Three choices that were not obvious

**Entries count as stored at once; only acknowledgements wait for the disk.** By the library's contract a leader
applies nothing that its own disk lacks, so its disk is on every write's path. We tell Raft that entries are stable as
soon as they are appended, and hold back every acknowledgement, the leader's own too, until the sync. A write then takes
the second-fastest of three disks. The price is that after a crash the data can be ahead of the log, so opening a
replica reconciles the two. The same rule serves for a snapshot and a split, so it is not extra code.

**Snapshots bypass Raft.** The library installs a snapshot only from the current leader, and only if it hands the
message back, while the host must already have staged the data. We also need a non-leader to seed a voter that missed
a split. A snapshot is committed state, true from any sender, so the receiver simply starts a new `RawNode` from it.

*A wrong guess:* we first thought that the term could then be left alone. It cannot. A follower answers an append below
its commit index with "I match up to my commit index", unchecked. If it has adopted committed state but kept an old
term, a deposed leader can count that answer and commit its own divergent entries. So applied state carries a term
floor (`machine.State.Term`), which is durable with the data. The same holds for a commit index learned from a vote.
This was found on paper, before the simulator ran.

**Commit notices are dropped.** Raft announces each commit with an empty append, which is answered: four of a write's
eight messages. The next write carries the same news, so we drop them, and send one heartbeat after a second of quiet.
Changes of membership, splits and checksums are announced at once.

## Not chosen
- *Dragonboat* is built for many groups, but has no joint consensus and does its own I/O, so it cannot be simulated.
- *Our own Raft* would allocate less. Safety is the product, so not before a profile demands it.
- *Synchronous `Ready`/`Advance`* is cheaper, but counts the leader's own entry when `Advance` is called, so a group
  could have only one sync in flight.

None of these was built; they were ruled out by what they lack, not by measurement.
