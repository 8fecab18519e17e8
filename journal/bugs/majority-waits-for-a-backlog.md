# A range whose majority needs a voter that is far behind in the log is down until that has caught up

Status: fixed, [in two steps](#whatever-the-backlog). Where a voter may not skip, the range [still waits](majority-waits-for-a-snapshot.md).

**How it shows.** With default settings, one node of three is down while four ranges take 230 MiB each. It returns over 1 Gbit/s, and another is killed before it is ready.
The last of those ranges was silent for 7.0 s, where 5 s are promised. No byte of a snapshot was sent, and nothing was lost. Over 4 MiB/s, a range that had missed 160 MiB was silent for all 18 s that it was watched.
An [independent check](../measurements/final-check-of-0.3.0.md) found this at `3fdec324`.
An independent test of the promises saw 11.5 s, for 150 MB over 100 Mbit/s.

**Cause.** Only a voter that needed a snapshot [skipped to a committed entry](../decisions/log-only-voter.md). One whose entries were all still in the leader's log had to be sent them before it could acknowledge a new one.
So a node that had missed more was of use sooner: after 1,150 MiB the same fault cost 2.2 s.

**How long it can be.** A node kept about 1,090 MiB of log for a voter that was away, with `log-retention` at `auto` and at `64MiB` alike. Release 0.2.0 kept as much.
That is about 9 s at 1 Gbit/s, so lowering the setting does not help. A cluster in which many leaders each keep that much was not tried.

**What avoids it.** `/readyz` fails until the node has caught up, so a rolling restart that waits for it is safe.

**Fix.** While writes wait for such a voter, the leader measures its pace every 500 ms. If the rest would take over a second, it sends the usual invitation to skip: see `logonly.ShouldSkip`.
To the voter that is as if the leader had dropped those entries. So no rule of safety is new. The invitation [names the size of the copy](voter-skips-without-room.md), which needs cluster version 0.4.
The leader also proposes no split, merge or move while it needs a voter that is over 1 MiB behind, since a bare log could not commit that.

**What a review found.** The first version passed all the simulator's random runs, and was unsafe. If the voter that had the second copy came back with an old disk, both followers had backlogs, and both skipped in the same lap.
The leader's note of a second copy was out of date, and [the check for that](two-voters-skip-after-an-old-disk.md) looked only at snapshots. Now some other voter must have those entries, or have been unable to answer in this term.

| On real nodes, one run each | Before | After |
|---|---|---|
| 150 MB over 100 Mbit/s | 11.5 s | 1.5 s |
| `log-far-behind`: 920 MiB over 1 Gbit/s | 7.0 and 7.6 s, in the checks of 0.3.0 | 2.1 s |

| Rejected, on reading the code | Why |
|---|---|
| Offer a snapshot, and let its progress invite the voter as usual | A replica that has admitted a snapshot applies nothing, and one that has committed more than it has applied may not skip. The backlog would keep it in that state |
| Invite once the leader's entries have not committed for a second | A leader without credit proposes nothing, so it has no such entries |
| Let every needed voter skip | A thousand ranges of 200 MiB that each lack 1 MiB would need 200 GiB in place of 1. Bare logs would fill meanwhile, and stop those ranges for much longer |

**What it costs.** The voter needs a snapshot, of up to 16 times the bytes that it lacked. Until that has come it is no copy of the data, and its disk holds both the old and the new.

**What that left.** The range waited for the backlog:
- If that is under 1 MiB, or under a sixteenth of the range. That takes over 5 s only on a slow link, or if many such ranges share one.
  To mend it, a voter would have to fill a gap in its log from the old entries, and a log cannot have a gap.
- If the voter's disk has no room for a second copy and the log, or another voter has no data. That is on purpose.
- While the voter applies entries more slowly than they arrive, since it skips only once it has applied what it knows to have committed. That was read in the code, and not tried.
- Wherever [a voter that needs a snapshot](majority-waits-for-a-snapshot.md) cannot help either.

A first draft of the last script below showed something else. After a link had slowed from megabytes to 230 KiB a second, the leader still had the credit of the fast one.
It sent its first append of 256 KiB again for each Raft heartbeat, and new entries waited behind those copies, although the voter had skipped. That was not tried on real nodes.
A new leader does the same: at 250 KiB a second, two such copies took the silence to 5.2 s in 3 draws of 20.

**Test.** The scripts `needed_voter_skips_its_backlog`, `new_leader_lets_a_voter_skip_its_backlog` and `split_waits_for_a_voter_with_a_backlog` fail without the fix, and so does `log-far-behind` in `tools/check`.
In `no_voter_skips_a_backlog_without_a_second_copy`, `spare_voter_takes_its_backlog` and `needed_voter_takes_a_short_backlog` the voter must not skip.

## Whatever the backlog
A study of 0.4.0 kept the load on. Of three nodes, one returns after 8 s on a link of 40 Mbit/s, and another is killed a second later. Eight ranges of 2 MB take writes at 46% of that link.
The voter skipped after 2 s, and yet ranges were silent for 3 to 9 s. That, and the first case above, had five causes.

| Cause | Change |
|---|---|
| A short backlog was never skipped, however many shared the link | It is, once writes have waited 1.5 s and its pace says a second more. The old objection was that bare logs would fill, and [they no longer do](skip-lengthens-an-outage.md) |
| A new leader knew of no backlog until its first bulky append had had its turn | It goes by the voter's rejection |
| The leader learned of a skip only from the answer to its next append. That first waited to be read from the disk, and for bulk credit | It asks with an empty append, at the entry to which it invited the voter |
| New entries then waited behind the backlog that was still on its way | The acknowledgement takes them out of that queue |
| Eight unpaced snapshots ran at once. A link is divided among connections, and a quarter of all packets were lost, so that the one for entries sat in its timeouts | A node sends one peer's voters one such snapshot at a time |

| On real nodes, three runs each | Longest silence, s | Refused calls |
|---|---|---|
| Before | 5.4, 6.8, 8.0 | 605, 1,523, 2,339 |
| The first four changes, but with a heartbeat in place of the empty append | 9.9, 7.0, 12.3 | 3,220, 2,028, 6,150 |
| And one snapshot at a time | 4.7, 6.8, 3.7; then 4.4, 7.1, 2.5 | 586 to 1,866 |
| And the empty append | 1.8, 1.7, 1.8 | 887, 840, 776 |

So the first four by themselves made this scene worse, probably because new entries reached the lossy link sooner. The simulator has no model of a shared link, and passed them.
We had also expected a heartbeat's answer to bring the next append at once, with its entries stripped. It waited for seconds to read those very entries.

**What it costs.** A node that has missed a little of many large ranges, and is then needed over a slow link, may be sent all of them again. So would one that had been away a little longer.
On a link that one snapshot cannot fill, needed copies arrive more slowly. That was not measured.

**The refusals that are left** are overload: for about 4 s the copies have half of the link, and writes want the rest and have a queue to work off. The slowest that was not refused took 7.5 s.
A copy that gave way further, while entries lack credit, was not built.

**Tests.** `TestManyShortBacklogsOnOneLinkHoldUpNoWriteForLong`, `TestANewLeaderLetsAVoterOnASlowLinkSkipInTime`, `large_range_skips_a_slow_backlog` and `TestRescuesOfOneNodesVotersUseOneConnectionAtATime` fail without these changes.
