# An overload that overflows the queues between nodes deposes leaders

**How it shows.** An independent check varied the load of the script `less_late_answer_deposes_no_leader`, which has no election with a write every 40 ms. At 13 gaps from 20 to 50 ms, with and without stamps, 24 of 26 runs had 3 to 17 elections.
A leader whose followers are only slow should stay. No write is lost, and the ranges were already answering too late for their clients. It has been seen only in the simulator.

**Cause.** Not that of [the bug that the script guards](less-late-answer-deposes-leaders.md): the greatest lateness is remembered. Here each node's queue is 4 s long, and drops what does not fit.
Once an append or its answer is dropped, a follower can acknowledge nothing for a round trip or more, which takes 6 to 9 s. But a late answer excuses its node for only 2 s (`Replica.ignores`).
So the leader takes both followers for ones that ignore it, and makes way in all its busy ranges. With queues that drop nothing, none of the 26 runs has an election.

**What was tried.** A longer excuse, in these forms. None was kept.

| The excuse lasts | Runs with elections | Harm |
|---|---|---|
| While probes come back late too | 20 | Not examined |
| As long as the answer was late, unless probes are prompt | 9, or 10 with a limit of 5 s | Not examined |
| Three times as long, unless probes are prompt | 3 | A leader whose appends are lost 6 s after an overload, among slow disks, keeps a write waiting for over 5 s |
| Three times as long, if the last probe to come back had queued for a second | 6 | A leader whose connections jam in an overload keeps a write waiting for 8 s instead of 4 |
| As that, but only while the follower has answered an append, a Raft heartbeat or a probe in the last 2 s | 15 | None in the two scripts below, but the script for this bug still fails |

In five of the seven runs of the last attempt that were traced, neither follower had answered anything for 2 s when the leader made way. In the other two the overload had ended.
To the leader, queues that drop its appends look like connections that have jammed, and it must make way for those within 5 s. A fix needs the followers to say in their heartbeats whether they are working through its messages.

**Also seen.** In one run the deposed leader won again, while its appends of the old term were still arriving. Each answer to those put off the Raft heartbeat that would have restarted the follower, so it made way again after 2 s.
That took new messages that overtake seconds of old ones, as they do when the simulator ends this fault.

**Fix.** That: see [behind-or-stuck](../decisions/behind-or-stuck.md).

**Test.** The scripts `full_queues_depose_no_leader` and `end_of_overload_deposes_no_leader`. `ended_overload_excuses_no_lost_appends` and `jam_in_an_overload_deposes_the_leader` pass, and fail with the third and the fourth attempt.
