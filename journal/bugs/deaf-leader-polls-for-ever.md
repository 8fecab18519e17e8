# A new leader that heard no ages kept its range silent for ever

**Who found it.** The simulator, in seed 172 of `TestLeasesAndExpiryAtFullDrift`.

**How it showed.** A new leader of a range with expiring keys committed its first entry, and then stopped hearing its followers' answers, while their nodes' heartbeats still arrived.
It asked for the ages of their receipts without end. It never served, and never stepped down.

**Cause.** A leader judges itself and its voters by entries that are owed. This one had proposed nothing more, so nobody seemed to owe it anything.

**Fix.** The poll marks the voters that it waits for. Their acknowledgements do not count until they answer, and meanwhile the range counts as one that does not commit.
So the usual rules apply, with their excuses for overload and stalled disks: the leader makes way after 2 s, and its node abstains. Nothing new is sent or stored.

We first thought of proposing an empty entry during the wait. That was not built: where only the ages are lost, the entry commits and the leader stays.

**A leader's other waits.** These were read, and not tried anew.

| It waits for | What judges that |
|---|---|
| Its first entry, or the one for receipts, to commit | The meter of each voter's acknowledgements |
| Its own disk, to apply what has committed | The store's watch over the engine's backlog and over reads |
| Support for its lease | Acknowledgements count only under the node's present epoch |
| A voter that it skips for lack of credit | The same meter, unless that node still grants credit |
| A successor | The transfer's deadline |
| The end of a merge's freeze | The range is reported as silent. Another leader would be frozen too |

**Cost.** A leader that would have heard a majority's ages after more than 2 s, with no overload to explain it, now causes an election.

**Tests.** The scripts `deaf_leader_polls_ages_for_ever`, `leader_that_hears_no_ages_makes_way`, `stalled_voter_keeps_no_polling_leader` and `late_voters_keep_no_polling_leader`. All four failed before.
