# Every start is in doubt, unless a token shows that only the process restarted

## The problem
C is down. A and B confirm a write. A stops, and B's blocks are put back from a snapshot. B and C then [served the old value](../bugs/copy-of-blocks-votes.md), on real processes and under default settings.
That entry called it impossible to fix, since B has the same bytes after a power cut as after the restore. The proof is right, but it shows only that one of two promises must give: B waits in both cases, or loses the write in one.
It also overlooked that a third case, a killed process, can be told from both, and is by far the most common.

## Options
| Way | Catches an old disk | Costs |
|---|---|---|
| As in 0.2.0: a seal on the files, and peers' sightings | Not blocks, nor contents written in place | Nothing. But five ways to detect the fork afterwards grew around it |
| A restarted voter always needs all the others | Always | Any restart while another voter is down stops their ranges |
| **The same, but a token in memory proves a restart of the process alone** | Always | The same, but only after a reboot |
| A majority of all nodes as witnesses | Unless the snapshot is from the last second in which the node was seen | Little from five nodes on. With three it is the second row. Not built |
| A third node on the path of every commit | Always | Write latency becomes that of the slowest voter. Not built |

## The design
- **The rules** are those that copies of files already had, moved to `kv/replica/doubt`. Only the trigger is new.
- **The token** is a mapped page in a tmpfs, with the boot's nonce and the synced position. It is a sighting by the machine itself, so `History.Explain` judges it, and one that is ahead retires the disk. A sync costs one more store to memory.
- **It is made before its boot is durable,** and names the boot before as well until then. Otherwise a kill between the two writes would put a killed process in doubt.
- **An open doubt is in `identity.json`.** Otherwise a reboot and then a kill would end it.
- **A peer answers only once it has saved the asker's boot.** Otherwise a disk that ran elsewhere could be put back beside its old token, and vote with a peer that had forgotten. So a peer that cannot write `sightings.json` ends no doubt.
- **"We all stopped together" is no excuse.** To stop all, take snapshots and start two of three is just how operators make this case.
- **A node that is alone is excused,** if `--join` names nobody else. For it alone a seal stays, of one inode and its times, so that a copy of its files is still caught. A token that is ahead puts it in doubt, and does not retire the only copy.
- **`/readyz` fails while the doubt is ending.** A rolling reboot would otherwise stop the next node too soon. It passes once no replica has caught up for 3 s, or a site that had lost one machine would lose its whole load balancer.
- **Tokens are named after the store and its path.** Each start deletes those whose store neither runs nor is at that path, [unless it may be alone](../bugs/sweep-takes-a-lone-nodes-token.md). They lie in a directory that only their user can write. macOS has no tmpfs, so there a token also names the kernel's boot; that was compiled, and not run.
- With five replicas, three undoubted voters would do in place of all four. [That takes one more condition](five-replicas.md).

## What it costs
Three idle nodes on one machine with four cores. Each figure is in milliseconds from the start of the process, for three runs. A reboot is a kill, and the deletion of the token. "Serve" means that a write has succeeded in every range, or in every tenth of 2,000.

| Until | 0.2.0, killed | Killed | Rebooted |
|---|---|---|---|
| All three restart, and serve one range | 1,264, 1,295, 1,587 | 1,261, 1,270, 1,275 | 1,268, 1,272, 1,273 |
| The same, with 2,000 ranges | | 2,111, 2,196, 2,281 | 2,187, 2,204, 2,286 |
| One restarts, and passes `/readyz` | 41, 52, 52 | 37, 38, 38 | 133, 146, 159 |
| The same, with 2,000 ranges | | 64, 67, 99 | 466, 601, 703 |
| One restarts while another is down, and they serve | 3,269, 3,534, 3,568 | 3,260, 3,267, 3,487 | **Not until that returns, or `trust`** |
| That node returns, and they serve | | | 297, 322, 1,234; with 2,000 ranges 1,172, 1,178, 1,250 |

A whole cluster's restart costs nothing more, since the answers come while nodes wait out their old leases. The 3.3 s with a node down are that wait, and 2 s for the missing node to say what it has seen.
A replica that waits asks each other voter every 300 ms. After a power cut of a site in which one of N machines is lost, 3 ranges in N wait for the operator; that is reasoned, not measured.

## What went
A fork now takes `drover trust`, or a machine that is put back with its memory. One check is left: a replica compares terms, and how they began, with each leader and each snapshot.
Deleted are the guards, the suspects, the checksums of entries, the waits before snapshots and removals, and the witnesses' comparing of each other's boots. The answers to 0.2.0's questions stay for one release, in `oldpeers.go`.
What is given up: a node that returns with lost writes after it has been *removed* deletes them without comparing. In its place, a store for which an operator vouched, and which then proves old, raises the same warning.

A hello still has only the last 32 boots, and the whole history follows. To have one history was planned, and dropped: a hello is limited to 1 KiB, and that exchange is what tells 0.2.0 from its early builds.

## What the change found
Doubt had been rare. Once every power cut of the simulator caused one, two bugs in the old rules showed.
- **A doubt could last for ever on an idle range.** It ends on a message from the leader, which stops sending once a follower has applied everything. The script `second_missed_split_keeps_its_tail` never fell silent. The replica now asks for a heartbeat when it has all answers.
- **A term could have two leaders.** The rules compared logs, but not terms. A disk that had forgotten its own election in term 2 voted for another in term 2. `TestOldBlocksLoseNothing` found it in 1 seed of 60, and passes 3,000 now. The replica votes only above the terms of the first answers.
  The latest answers would not do, since the candidate's own term is among them. The first fix also refused pre-votes in such a term, which was wrong: in 1 seed of 1,600 of `TestCopies` the replica that had
  reached the term lost it in a power cut, no other ever got past it, and the range had no leader. Only real votes are refused.

Doubt can also hide bugs in what a power cut leaves, so the simulator trusts three sound disks in ten at once.
`chaos` reboots the machines in half of its power cuts, if no other node is away, and demands that each doubt ends unaided.

**Tests.** The scripts `old_blocks_do_not_vote`, `old_blocks_revive_no_leader`, `power_cut_waits_for_all_voters` and `kill_serves_with_one_down`, and the kept bug `old-disk-votes`. On real processes, `TestForgetfulVoterFromABlockSnapshot`,
`TestForgetfulVoterBesideItsToken`, `TestAPowerCutWithOneNodeDownWaitsForThatNode` and `TestARebootedNodeWaitsForTheMissingVoterUnlessItIsTrusted`.
