# A script that changes two busy keys can fail, and holds up others

Status: fixed in 0.6.0, by [turns](../decisions/turns-for-programs.md). What follows is from before that.

**Who found it.** An independent test of [the fix for scripts that share a later key](scripts-that-share-a-later-key-starve.md), which had made it much worse.

**How it shows.** 20 clients' scripts change one key, 20 change another on another node, and 6 change both. No count was wrong.

**Cause.** Those on both must win a race for the second key, and their first key's queue waits meanwhile. That fix had a loser leave the queue, which then ran on. So it had two races to win at once.

**What is mended.** A script leaves only if all others in its queue declare that key too (`Runner.allUse`). That restores the first row.

| In 15 s, on shared cores | On both: succeeded | Failed | On the first alone: succeeded | Failed |
|---|---|---|---|---|
| None leaves, five runs | 44 to 76 | 6 to 15 | 320 to 402 | 5 to 23 |
| Every loser leaves, one run | 9 | 35 | 17,703 | 0 |
| It returns for good once it loses on its first key, three runs | 20 to 30 | 24 to 28 | over 10,000 | 0 |
| And keeps its place in each queue, two runs | 25 | 23 and 28 | over 11,000 | 0 |
| **It leaves none behind that do not use the key,** two runs | 65 and 89 | 10 and 4 | 411 and 442 | 20 and 0 |

We had guessed that the return would do. It seems to come too late, when the script has already spent its time on winning the second key once.

**Cost.** The last two columns.

**What is left.** The second key's own scripts would have to give way to a reservation. That rule was once built, and taken out since it halved their rate.

**Tests.** `TestAProgramKeepsItsTurnOnABusyFirstKey`, and `TestAProgramThatKeepsLosingIsRefusedInTime`.

**A fix that was undone.** In `b1d0a582` such a script reserved its second key too, and that key's range held its own scripts back meanwhile. Eight or nine times as many succeeded.
But an independent test had scripts from several other ranges change that key. Its own scripts then lost 95% of their rate and failed, with no fault, also on one node: each was held until its read was stale.
Without the hold, the scripts on two keys failed again. The old bug was the milder one.

**A second attempt, not kept.** Each queue took a turn on its key for each batch. A script that had lost twice asked the leaders of its keys for turns too, in the order of the keys, for 250 ms at most.
So scripts waited before they read, and not after. None failed in eleven workloads on three nodes, where some had in five. These are scripts a second, from one run each on shared cores.

| Clients | On both, before | After | On the second alone, before | After |
|---|---|---|---|---|
| 20 on each key, and 6 on both | 11 | 87 | 4,657 | 4,522 |
| 10 on the second key, and scripts from three busy first keys | 15 | 379 | 1,875 | 124 |

In the last row the key's own scripts again lost over 90% of their rate, though none failed. Requests for turns also shared the credit of Prepares.
It was not tried with faults, hundreds of queues or nodes of 0.3.0. A fair share of time for the key's own queue is the next thing to try.

**Closed in 0.5.0.** The error is true, and no count is wrong. This is a choice, and no proof: both cures cost the second key's own scripts over 90% of their rate.
