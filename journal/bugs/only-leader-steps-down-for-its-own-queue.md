# The only voter that could lead stepped down while another caught up

**How it showed.** A study of 0.4.0 had one of three nodes return after 8 s on a link of 40 Mbit/s, and killed another a second later, under writes that took 46% of that link.
The one node with all data stepped down in 6 of 6 rounds, from up to seven of eight ranges, and won each again 1 to 4 s later. 0.3.0 did so in none.

**Causes.** We printed the leader's view at each step down. It took 2 s without an acknowledgement for its appends being lost, in two cases.
1. It had sent nothing. Its reads of the log wait while the link to that node is full, and the voter had acknowledged all that it had got. That was all six steps down in two rounds.
2. With that mended, one range in most rounds still stepped down. Its append had been on its way for 2 s, while small probes were answered at once. Bulk has a connection of its own, which shares the link with the snapshots that 0.4.0's skips bring.

**Fix.** A voter's silence does not count while its entries wait to be read, or while a probe waits behind its bulk and that connection has stood still for under 3 s. That is only if no third voter that answers has all that has committed.
The silence stands still and does not begin again, so appends that are lost still add up to 2 s.

| Considered | Why not |
|---|---|
| Never make way unless another voter has caught up, as the study proposed | `CaughtUp` allows a lag of 1 MiB, and was true in most of these cases. And a third voter that this leader cannot reach may do better: `leader_that_seems_the_only_one_still_makes_way` |
| Excuse the silence at each read | A lost append is read again, so its leader would stay for good |

| Build | Steps down in each round | Longest silence, s |
|---|---|---|
| Before | 4, 2 | 9.0, 5.6 |
| The first cause mended | 1, 0, 1, 1, 1, 1 | 7.1, 0.5, 7.6, 6.7, 6.2, 8.7 |
| Both, with the 3 s counted from the oldest probe | None in 11 rounds, and 2 in one | 0.8 to 7.2, and once 13.8 |
| Both, as now | 0, 0, 0, 0 | 6.9, 8.3, 6.5, 5.8 |

That one round was not traced. But another draw of a script showed that a long queue which moves outlasts its oldest probe's 3 s, so they now count from the last answer.

The machine was shared, so the times are rough. The silence that is left is [the wait for the backlog](majority-waits-for-a-backlog.md).

**Why the simulator missed it.** Its links never had anything unsent. A throttled one now does.

**Tests.** The three scripts `only_leader_waits_*`. The kept bug `backlog-deposes-leader` is the old rule. With it the two on bulk fail in 12 draws of 12, and the one on the link in only 2.
