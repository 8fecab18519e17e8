# Bugs, and what found them

A seed stands for one run of one commit, so it stops showing a bug as soon as the code changes. The scripts, in
`internal/sim/testdata/scripts`, stay.

**A split could leave its new part with one copy.** Only the leader applied the split; the second replica had it in its
log without knowing that it had committed; the third took a snapshot of the left half. The left half could then move the
second replica away, which deleted the only other copy of the right half's data. Now a snapshot is not opened while a
part on the same node may be alone: the parts go first. Found by reading the store for ways to skip a split, and shown by
`split_applied_by_one`. No random run has found it, even with the fix taken out.

**A removed replica could stay for ever.** It must apply what has committed before it is retired, but stopped asking Raft
for more once it knew that it was removed. It also blocked the range's return to that node. Found by the first 30 seeds
(seed 18), by `paused_zombie` and by the table of move steps.

**A snapshot whose other end fell silent held up a range for 15 s.** Until a transfer ends, its receiver takes no other
snapshot and its sender does not probe, and a majority may need that receiver. Both ends now give up on silence when the
other node's beats stop or start afresh. Found by seed 3759; `seeder_falls_silent`. It took three more seeds to get right:
a restart between two looks (292), a restart before the first (16093), and a sender that hung up on a paused receiver,
unheard (53196; its next offer then ended the old one). [One rule](../decisions/dead-streams.md) has since replaced all of these.

**A handover could depose its leader for ever.** An outgoing leader handed over to a replica that reached nobody else, was
elected again, and handed over again, never leaving the joint state. Now that successor comes last, and a second failure
in a row earns a rest. Seed 2373; `successor_cannot_win`. The first fix never tried it again, which stranded a full
leader whose other follower was out of reach (2549).

**A power cut could put a range back into the joint state.** When a move only adds a replica, no entry follows the one
that leaves the joint state, so nothing recorded its commit. After all nodes had restarted, losing one of the two old
voters stopped the range for good, with two of three replicas up. Seed 54617; `leaving_joint_is_remembered`.

**A leader kept a range that it could not write.** Its majority included a stalled disk, while the voters that it could
not reach had a sound one. Seeds 28199 and 34132; `leader_behind_stalled_majority`. Two fixes were wrong, and seeds showed
both within minutes: one took a lagging voter that asks for no support for a stalled one (60 of 16,792 seeds), and one
stepped down behind a follower whose log was in fact moving (74899).

**A stalled disk went unnoticed under a new leader.** Stuck in a read before it could serve, it proposed nothing, and only
syncs were watched. Seeds 37709 and 45467.

**A full leader refused writes that another could have taken,** because it handed over only if it saw a majority with room
itself. Seed 1997.

**Storage that had lost a whole replica made its node panic at every start.** Start-up compared each replica that it found
with its log, but not each log with storage. With data from before a split, the split was applied again, and its part
opened at position 1 over a log that began later. A snapshot from a lagging voter could do the same, once. Nothing
acknowledged was lost, since the log is kept, but the node never retired. Now a live log that has been truncated, and has
no data, is damage. Found by review; `TestAPartThatStorageHasLostIsDamage`.

**Waiting reads could take 16 GB.** A range queues up to 16 MB of requests at about 1 KB each, and fetched all their
values before it answered any. That is the way of every read during an election, and always with `--reads=quorum`: 100
reads of a 1 MiB value held 100 MiB. They now go 4 MiB at a time. Found by review; `TestWaitingReadsAreFetchedAFewAtATime`.

**A log entry that rotted under a running node was a panic.** Raft panics at any error from its log, so the process ended
without retiring its store, and stayed down unless something restarted it. The loop now ends with that one error, and the
node retires as for any other damage. Found by review; `TestAnEntryThatRotsUnderARunningNodeRetiresIt`.

**A power cut, and then a snapshot, could lose a replica's data.** The cut undid two splits in a row. Before the first was
applied again, its part took a snapshot, so the second split, which was in that part's log, never was; its part woke with
acknowledged entries and no data. Now a replica that a crash has undone takes no snapshot and no tombstone until it is
back. Seed 19016, through the check that a node wakes with all that it has voted for, which was added only because a
deliberate bug had survived. That fix would have left a replica waiting for ever if storage had lost it, so it waits only
while the node has something left to apply. Found by review; `TestAPartWithoutDataWaitsOnlyForASplitThatMayCome` covers both.

**A follower stayed loyal to a leader that had been removed,** because it heard that node's beats but could not reach it
to ask. A candidate with an entry of a later term now frees it. Seeds 21617 and 64050; `removed_leader_out_of_reach`.

**A snapshot that was over in all but name silenced a follower's heartbeats,** so one lost answer stopped the range
(20911). **A stalled node could take a receiver's only place for a snapshot,** again and again (39036).

**A plain refusal could end as "unknown".** The Redis door retried a write to a range without a majority right up to its
2.5 s deadline, and an attempt that was in flight just then left the write in doubt. Nothing was lost, but the client could
not safely retry. A write that has only been refused is no longer resent in its last 100 ms. Found by `drover chaos`, seed
44 at `b36884d`, once in 532 judged requests; the cause was read from the code and that request's 2,501 ms, not traced.
`TestRefusedWriteIsNotResentAtTheLastMoment`.

**A third-full disk counted as nearly full,** so its node would take no replicas. Blocks reserved for root were counted in
the disk's size, and on a cloud VM that was 208 of 252 GB. Found by the first flood preload;
`TestBlocksReservedForRootDoNotMakeADiskNearlyFull`.

**Local nodes could find their own ports taken.** They were picked from 12000 to 32000, and on some VMs outgoing
connections get theirs from 16384 up. That ended two hour-long `drover chaos` runs after 20 minutes, and kept four more
from starting. They are now picked below 16384.

**A node with a compaction due crashed at every start.** Spreading compactions (`a7d0433`) asked for storage's health,
which has no first sample until Pebble's `Open` returns, and that waits for compactions. No data was harmed. Found by
`drover chaos`, seed 245 at `aad676d`, in under five minutes; `TestOpeningWithACompactionDue`.

**`bench` charged a correct store with violations.** A `grow` starved of CPU, with queues of 7 to 10 s, ended with "4
violations", and their text was lost. Two smaller runs of that commit, on two cores each, gave 5 and 1. The online
checks found nothing; every finding shown was a key on which Porcupine had used up its 30 s. Behind such queues dozens
of operations on a key overlap, and it tried every subset of them. Most change nothing, so the search now takes one of
those at once whenever its answer fits (`history.position`). That only rules orders out: a pass is still a real order,
and a timeout still fails the run, though the report now says which violations are only that. The same two histories
pass in 0.8 and 0.06 s. `TestLongQueuesAreDecided` failed before, on an in-memory store. That the first four were of
this kind is inferred, from the same symptoms and the same slow end.

**A sender could wait 15 s for a receiver that had hung up.** The sender was cut off for 0.6 s. The receiver gave up,
and its hang-up was lost in the cut; the sender's own looks, half a second apart, saw no lapse. So it neither ended the
snapshot nor probed that voter, which a joint range with another voter paused needed, and the range took no write for over
5 s. Nothing was lost. Seed 1036809 at `2f20ede`, one in 100,000. Real TCP would resend the hang-up after so short a cut,
and the simulator does not. Ending a transfer after 3 s of silence is not the fix, since a sender that waits for its own
budget or disk hears nothing either. The receiver now also says in messages, for 3 s, that it has hung up;
`receiver_hangs_up_unheard`.

**The same, the other way round.** A sender hung up during a cut of one second and then stopped leading, so it made no next
offer, and its receiver refused the new leader's snapshot for 15 s. Senders now say so too. Seed 1095388 at `bd97c65`;
`hung_up_sender_stops_leading`.

**A restarting node refused Redis commands for a moment,** a side effect of the fix that made a node that has not joined
refuse them. It now holds each for up to half its time. Found by the repeated independent check.

**A leader with a very slow disk, that clients could not reach, kept a conditional write unanswered for over 5 s.** Its
reads and syncs took 447 ms, just short of counting as stalled. The write applied, but each retry queued behind the same
disk again, for longer than anybody waits for one attempt. A retry of an applied write is now answered from the session, under
the lease, like a read. We first meant the leader to hand over; but that needs a threshold, and does nothing if all disks are
slow. Seed 1077000 at `bd97c65`; `slow_leader_out_of_reach`.

**Two histories of 37 minutes were not shown to be linearizable,** and were lost: `drover chaos`, seeds 245
(`--reads=quorum`; the check ran out of time) and 345 (cause not known) at `ad83c1d`. Seed 345 failed again there, as a
timeout on a history that is legal; see [long-histories.md](../decisions/long-histories.md). `TestDoubtsThatAreNeededLateAreDecided`.
A seed does not repeat a history, so that the two lost ones were legal too is likely, and cannot be shown.

**A deposed leader never learned of it.** One follower in its stale descriptor was a tombstone and the other was mute, but
their nodes counted as live. The replica that needed its vote had joined later, so the leader neither answered nor heeded
it. It now steps down if a candidate's log has an entry of a later term. A higher term alone would let a removed replica
unseat a leader. Seed 1026754 at `5286a3b`; `deposed_leader_meets_stranger`. It is worse than that seed showed: in `drover chaos`,
seed 345 for 6 minutes at `ad83c1d`, the other follower's disk was gone, and the range stayed down until the run ended five
minutes later. Its descriptors and elections went as in that script; the leader's own state was not inspected.

**`chaos` did not count those five minutes as silence.** Only the checks at the end failed. The range's one probe used the
Redis door of a node that was not in the cluster, and a smaller range might have had none. Every range is now watched.

**A sender stuck on its own disk kept a voter from every other seed,** for 15 s. It had nothing to sync, so it did not know.
Seed 1009588 at `5286a3b`; `seeder_stuck_on_its_disk`. One rule now replaces all the fixes above for silent snapshots and
lost hang-ups; see [dead-streams.md](../decisions/dead-streams.md). Their scripts stay.

**A new leader stuck in that way kept its range.** It could serve only once a voter had its snapshot, so it proposed nothing,
and no sync showed that its disk had stopped. Until it serves, a leader now writes to its log every 200 ms. Seed 2158030,
just before `ef9e916`; `new_leader_stuck_in_snapshot`.

**A replica that could not stand slept through its own promotion,** for up to 19 s. It tries ever more rarely, and only a
change in liveness woke it, not one of membership that it applied late. Seed 47075, just before `7c09f6a`;
`stranded_replica_applies_promotion`.

**Short waits added up to over 5 s:** a restart, a seed that was put off for the range's parts, and twice a candidate's longest
pause. It now stands again as soon as its seed ends. Seed 4068360 at `e0ce10c`; `seeder_stands_at_once`.

**Conditional writes could fetch a whole range into memory.** A write of 30 bytes may test a megabyte: 64 of them held
64 MiB. Only as much of a value is kept now as could pass the test. Found by review;
`TestConditionalWritesDoNotHoldTheValuesThatTheyTest`.

**Sessions had no bound,** and by arithmetic a range with some 3 million could not be copied. It now remembers 1,048,576,
and refuses a new one beyond that as overload, until old ones expire. Found by review; `TestSessionsAreBounded`.

**A returning follower's entries were read from disk on the leader's loop,** one read each. For 100 entries in each of 1,000
ranges that is 101 to 173 ms even from the page cache, and 2 to 4 ms of it is now left on the loop (`BenchmarkCatchUp`, two
cloud VMs). The first version could make Raft send to itself, which 9 of 100,000 seeds showed before it landed. Replay after
a restart, and carrying a small log forward, still read on the loop. `TestAReturningFollowersEntriesAreReadOffTheLoop`.

**Spare segments took the log past twice its limit,** once more of them were kept (`53391dc`). Near the limit it keeps
fewer. Found by `log_not_kept_for_ever`.

**A range stayed down for 5.6 s while its snapshot shared the pace with repairs.** Its new leader had itself come by snapshot,
so the only other voter, back from a pause, needed one. Such a snapshot is now a *rescue*, which is neither paced nor queued
behind others. Found by `drover chaos`, seed 446 with `--reads=quorum` at `280409d`; the cause was inferred from the
descriptors. Staged on real processes with 11 MiB and `move-rate 1MB`, the first write took 14.3 and 14.4 s before, and 2.3
and 2.2 s after. `TestARescueWaitsNeitherForRepairsNorForThePace`. A snapshot that was offered before the majority came to
need it keeps its priority.

**A damaged file of values crashed its node at every start.** If Pebble's rewrite of that file met the damage first, Pebble
panicked in `reportCorruption` ("unknown metadata type: <nil>") on its own goroutine, and told no listener. So the node never
retired. Nothing was lost. To fail the read instead does not help: a plain read error panics too, in the rewrite's buffer
pool. While a rewrite runs, the file system now checks each block of values that is read, and on a bad one or an error it
stops the storage and holds the rewrite's goroutine for good. It knows that goroutine by its stack, so the tests must guard
any upgrade of Pebble. A compaction that copies damaged values did not panic, nor did an ingestion, flush and compaction over
a table damaged in each of 40 places. `drover chaos`, seed 245 with `--reads=quorum` at `599c48e`, which was not run again;
`TestCopyingDamagedValuesIsDamage`, `TestAFailedReadStopsARewrite`.

**A Go client did not find a range for 5.3 s,** while the range served others. It had moved twice in 2 s, and its one
remaining old replica was on a node cut off from the cluster, but not from clients. Nodes took turns to be asked for routes,
in order of ID, and those that had left kept their turns, which fell to the next live one. After an hour of faults some 100
IDs had left, and the oldest live node, n107, was one of the two cut off: so it was asked about 100 times in a row. The client
logs no lookups, so this is inferred from the IDs, but staged it gives the same error. The first guess, that the stale
replica's hints misled the client, was not needed for that. Informants are now drawn at random, and a fresh lookup asks up to
three at once. Seed 646 at `599c48e`; `TestNodesThatLeftGiveNoTurnsToOneThatIsCutOff`.

**Ranges that were down held up the search for one that had moved.** Their lookups take half a second each and help nobody,
and all ranges shared eight at a time. A range that a node has disowned now draws on eight others. Found by review of the
above; `TestRangesThatAreDownDoNotHoldUpTheSearchForOneThatMoved`, which the fix above did not pass.

**A false alarm: a range was down for all 10 s of a partition that began as it left a joint configuration.** Two of its three new voters
were together, but only one of the old. The leader applied the change at 424.138 s. The step after it, which takes a
millisecond or so, came only with the heal at 434.105 s, so the cut fell between the two, when the news of the commit was
still to reach the others. A replica acts on a change only once it knows it committed, so they needed the old majority, and
the promise did not apply. What they knew is inferred: the trace has only the first report of each descriptor. The check allows
for this if a silence begins within 2 s of the change. The fast probe's began 0.2 s after it, and those of two slow probes
(`280409d`) 1.0 and 1.6 s after; all three were excused. The four that failed first asked 2.1 to 2.8 s after it, in the same
outage. So the check was wrong, and now counts a slow probe's 2 s from when a fast
one would have met the fault ([test-changes.md](../measurements/test-changes.md)). The run was not repeated, and counts as failed. Seed 546 with `--reads=quorum` at `5db0990`.

**A range without a majority answered `UNKNOWN`, long after it should have refused.** The router stopped retrying 100 ms before
a call's deadline, and not at all for an immediate second try. On a crowded machine a refusal took longer, so the Redis door's
2.5 s ended with an attempt in flight. After "no majority" it now keeps a quarter of the time to spare. Found by the
independent check at `899f001`; `TestSlowRefusalsOfARangeWithoutAMajorityLeaveNoDoubt`. A slower refusal still ends unknown.

**A range that was no longer kept whole did not split,** if it was idle and `keep-whole` had been set to another list of the
same length. The store compared only the lengths. Found by review; `TestARangeSplitsOnceAnotherIsKeptWholeInItsPlace`.

**A follower waited out its back-off after the leader that caused it had stepped down.** A leader whose storage had stopped answered each pre-vote with a heartbeat,
which ended the try and doubled the wait. With a slow clock, and a third replica not yet born, the range was down for just over 5 s. Word from that leader that
it has given up now restarts the search. Seed 95828 at `5da1f4f`, one of 100,000.

**A client that had been paused or idle ended a write as unknown, long after its range had lost its majority.** Its connection to the leader still looked good, so it sent the write
there, and could then never know. A write now waits for a ping if the node has not been heard for a second. That costs a rare writer one round trip, and a busy one nothing.
An independent check met it once in 7,676 requests, at a paused node's Redis door, at `7665ca7`; `TestAWriteToALeaderThatIsLongGoneLeavesNoDoubt`. Asking the socket whether it
had closed would have been free, but cannot see a partition.

**A hot range that lost a node was never repaired.** A move gives up when 768 MiB of log are kept for its learner. But the lost voter pins the log too, and at 20 MB/s it had pinned more
before `dead-after` ran out, so every repair was abandoned at once. With the default of five minutes, 2.7 MB/s would do. The rule was as old as moves; the simulator never wrote that much, and earlier
runs with faults happened to lose nodes without the hot range. A move is now charged only for what was written since it began, or since its leader took office; so across changes of leader, only the node's own limit bounds that log. Found by
[growth with faults](../measurements/rehearsal.md) at `7665ca7`; `TestAMoveIsChargedOnlyForTheLogWrittenSinceItBegan`.

**A leader that had made way won again, because the only voter that could take over was backing off.** That voter could not hear the leader, and had asked for pre-votes in vain while the third
replica still followed it. Seeds 4698, 14817 and 19687 at `d744538`, three of 20,000, all had this cause, and `b176780` fixed it ([health.md](../decisions/health.md)). That change also redraws the seeds, so their passing proved nothing:
we replayed the last two at `d744538` with the fix switched on only when the probe began. The right voter was then elected within 0.5 s of the leader stepping down. Our first guess for 19687, that the voter's node abstained, was wrong,
but a script showed that the fix did miss that case. Such a voter now waits for its ordinary turn at most; `backed_off_abstainer_stands_in_turn`. It can still miss that turn if the third replica's pre-votes are lost.

**A range that needed its slow node made that node give up the leadership, and could then elect nobody.** One voter's disk had stalled, and the leader was a second behind with its messages. It stepped down because
the other two seemed to be a quorum without it, which the stalled one was not. A leader whose transfer timed out did not ask at all. Then each candidate gave up on the slow node's vote after 450 ms at most, however far it had backed
off for the pre-votes. Now a slow leader stays while the others need it (`slow_leader_is_needed`), and a candidate waits as long for votes as for pre-votes (`slow_voter_votes_in_time`). Seed 15789 found these.
The fixes redraw that seed, so its passing proves nothing. We replayed it with only some of them, which left the run alone until the faults were in place. The first range then answered, but **the seed still failed in each such replay:** a leader
that its one live follower shuns still steps down, and an election and a write take at least four round trips through a backlog of a second. That case remains.
Of the seeds from 10001 to 22000, that one failed before the fixes, and two others after them, so the fixes show no gain in the rate. Both are dealt with below. In 12258, which has no expiring keys, one voter is deaf and another over a second behind.
In 14243 a leader whose storage takes nothing in holds a joint range for 2.8 s, and its successor's appends are lost for 2 s more. None gave a wrong answer.

**Three silences of over 5 s.** Seeds 5451 and 14243 failed among the first 20,000 at `d34f21e`, and 12258 a little earlier. The fixes redraw them, so we replayed each on its own commit with the fixes switched on only when its probe began. All three then passed.
- *Probes kept a starved voter 2 s behind* (12258). It could handle 280 messages a second, and about three in four were probes or their answers. A vote took longer than any candidate waits.
  A peer that is 400 ms behind now gets ten probes a second; `probes_overload_no_voter`. Its queue then stayed under 630 ms. A lower threshold would shorten it further, but would change what the measure of slowness sees on real nodes, which we did not measure.
  **This is not the end of it.** With the fix switched on when the starvation began, the seed ran differently and failed: a leader's appends were lost for 2.4 s, and the next election went through that queue.
- *A joint range elected both of its faulty voters in turn* (14243). The incoming one applied nothing and held the range for 2.8 s, and then the outgoing one lost its appends for 2 s. Only a joint range has a majority with two faulty voters, and only if they are those two.
  The voters that stay now campaign first; `staying_voter_stands_first`. A changing voter can still win if its log is longer, or if the others abstain. We did not shorten either wait, since that would move leaderships in every overload.
- *A late append bound a follower to a leader that had restarted without its data* (5451). Such a replica tells those that it hears from that it no longer leads, but this node heard nothing. Its peers shunned it for that, which would have freed the follower, but they had pardoned it during the election.
  No pardon now holds for a node that shows no sign of hearing; `deaf_node_gets_no_new_support`. **One case remains,** which a script showed and no seed has. If only that range's messages to the node are lost, nobody shuns it, and the followers stay bound until it hears from one or gets the range map.
  To close that, an append would have to name its sender's boot, which changes a format.

**A late report had the status call a sound range unavailable, for as long as it stayed idle.** Reports have no order. The planner took word that a node did not lead a range after newer word that it did, and nothing mentioned the range again.
It now asks for a survey from a node that is said to lead a range that has been unavailable for 3 s, as it does when their counts of replicas differ; `TestALateReportLeavesNoRangeUnavailable`. Seeds 10517 and 11749, once the three fixes above had redrawn them.

**A node with a stalled disk was called dead for only a moment.** It saw itself listed as dead and registered again. If the planner had just changed, that revived it and started its countdown afresh. Its voters were replaced all the same, since they have a countdown of their own.
In seed 14485 the node was dead at 43.5 s, back at 43.9 s and dead again at 51.7 s, just too late for the check. A real node saves the member list before it registers, so a disk that has wholly stopped should hold it back, but we did not try that.
The planner cannot simply refuse, because a new one has not yet heard that the node is in trouble. So a node now does not register while its own disk is stalled; `stalled_node_stays_dead`.
The simulator has its own copy of that step, so the script shows the rule and not the agent's code. No test holds a real node back in this way. A node that is dead because its peers cannot reach it may still be revived by a new planner.

| Seeds 1 to 20,000 | Failed |
|---|---|
| At `d34f21e`, and again at `317ef4f` | 5451, 14243 |
| With the fixes for the three silences | 10517, 11749, 14485 |
| With the survey as well | 14485 |
| With the fixes for the stalled node and for refused snapshots (below) as well | None, nor among the next 10,000 |

So few failures show no change in the rate. The scripts are the evidence for each fix.

**Refused snapshots kept a candidate from backing off.** Seed 26514 was the one failure among the next 10,000. One voter was about half a second behind, and another lacked the range and had a full disk, so it asked for snapshots and refused each.
The end of any snapshot restarted the sender's search for a leader, even a refusal. So the candidate's waits kept falling back to the shortest, and it gave up each term just before the vote came. That rule is older than the fixes above.
A snapshot that fails now leaves the back-off alone, and only ends the long wait of a replica that could not campaign; `refused_snapshots_hurry_no_candidate`. The price is that a candidate may ask a receiver again up to 1.2 s later than before.
The script depends on when the refusals fall: two variants that shifted them passed with the mistake in place. The kept bug `refusal-ends-back-off` will show if it stops catching it.
