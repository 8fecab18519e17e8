# A range with a majority stayed down, and `recover` set it aside

Status: fixed.

**Found by** the simulator, in seed 500000000006 of `TestDisasters` at `e3d92e38`. It was [put aside untraced](rare-silences.md), and we had guessed that the checker was wrong. Replayed at that commit, it is the product's.

**How it showed.** A move put a replica on n3 while n2 was cut off just after its first step. Then the leader was destroyed, and n3 lost its data, but not its log. n2's data and n3's log had every write.
For ten seconds n2 asked only the old voters for votes, and n3 asked nobody who lived. The recovery rightly found that the range could not commit.

**Cause.** A replica without data has no descriptor, and [asks those that write to it](../decisions/waiting-replicas.md), or that the range map names. n2 took n3 for a learner, and a candidate writes to no learner.
No route of the range reached n3: it had split off within the last second, and the same disaster had taken two of the five nodes.

**Fix.** From its second failed try on, a replica that finds no leader writes to its learners too, and to those that its uncommitted entries add. That is complete: a new replica's log begins after the entry that added it, so whoever can seed it has that entry.
The message is a `KindNotLeading` with no term, which 0.5.0 understands.

| Option | Why not |
|---|---|
| The waiting replica asks all members in turn, as it does for ended ranges | Half a second for each member |
| It reads the descriptors in its own log | They may have been truncated |

**Cost.** One message to each learner with each failed election.

**Tests.** The scripts `sound_replica_greets_its_learner` and `sound_replica_greets_a_newcomer`, with the kept bug `unled-replica-asks-only-voters`. `sound_replica_misses_a_move` now drops the new message, so that it still needs the range map.
