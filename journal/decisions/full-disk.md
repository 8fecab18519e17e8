# A full disk

**The problem.** Three nodes with disks of 2 GiB were filled until they refused writes, and 82% of the keys were deleted. No space came back, and
every put was still refused. In one of three fills at full speed, the nodes had also run through their reserve to 0 bytes, and then waited with no port open.
The test that should have caught the first flushed by hand.

**Method.** `TestFullDisksServeReadsAndDeletesAndGetTheirSpaceBack` does just that to real processes, on tmpfs, with 1,024 writers, and looks at the
free space every 2 ms. By default its disks have 384 MiB. The figures here are from a shared machine with a load of 35 to 58 on 32 cores, and from

    go test ./internal/e2e -run FullDisks -v -full.disk 2048 -full.memory 4GiB -full.value 1000

## Five causes
1. **Nothing flushed the deletes.** They are small, and a memtable has 128 MB. Now a nearly full store flushes whatever has waited 5 to 10 s.
2. **The allowance for waste could exceed the disk.** [The sweeper](disk-use.md) let the upper levels hide 14 memtables, or 1.8 GB, and an eighth of
   the store, and left a tenth of the values dead. The fixed part now shrinks with the room. A full disk, which takes no writes and so has nothing
   better to do, bears only 1/64 of each kind of waste. Otherwise deleting a tenth of the keys would free nothing.
3. **Accepted writes had not yet taken their room.** The memtables can hold 512 MB, and the reserve is 256. A node now counts them as used. Near the end
   it also looks at the disk every 20 ms, not 250.
4. **Compactions could take the last byte,** and the Raft log then failed. Storage now begins no table or blob file below a quarter of the
   reserve. Pebble takes that for a full disk: it deletes its partial output, and tries again.
5. **A full follower was never sent the deletes.** While a majority has room, a full node is sent nothing. If the other two got their space back first, the
   third stayed full for good. See below.

A node that cannot start for lack of room now waits with its ports open, and `/readyz` says why. It starts with 16 MiB free, where it needed 64.
Only something other than Drover should now be able to fill a disk so far.

## What was measured
The reserve is 256 MiB. The time is from the last delete until half of the deleted bytes were free again on all three disks.

| Values | Deleted | Build | Least free, MiB | Time, s |
|---|---|---|---|---|
| 1,000 bytes | 82% | Before | 80 or less | Not in 90 |
| 16 KiB | 82% | Before | 145 or less | Not in 90 |
| 1,000 bytes | 82% | Causes 1 to 4 cured | Not recorded | **Not in 90:** 692 MiB free of the 841 wanted |
| 256 KiB | 82% | And the minute described below | 256 or less | **Not in 90** on one node |
| 200 bytes | 30% | The same | 51 | Before the last delete |
| 1,000 bytes | 82% | All five | 234 | 4.6 |
| 1,000 bytes | 10% | All five | 302 | 16.4 |
| 256 KiB, at up to 400 MiB/s; five runs | 82% | All five | 323, 110, 200, 291, 317 | 15.0, 13.0, 14.9, 15.2, 15.0 |

We did not see 0 bytes on the old build, in two fills of that size.

*The first wrong guess* was that a disk needs the strict rules only while it is full. The first deletes ended the shortage, the ordinary allowance came back,
and the space of the later ones stayed hidden. The strict rules now last for a minute after the disk was last full.

## The follower that stayed full
The fourth row showed the fifth cause, which the runs before had missed by luck: their deletes had all arrived while every node was still full.
`TestADiskThatFilledAloneGetsItsSpaceBack` brings it about on purpose, and failed before. The deletes lie in the log behind puts that the follower also
lacks, so it cannot be sent the one without the other. The question is when that is worth its reserve.

| Send when | Why not |
|---|---|
| Always | A node with a smaller disk would be driven to 0 bytes by the others' writes |
| The range has taken any delete | Any mixed workload would use up the reserve, and leave none for the large delete that could free the disk |
| The range is smaller than the follower's copy | A split makes every range look smaller, and the follower may not have seen it |
| **A scan has found the range a sixteenth smaller than the last did** | Kept. Leaders already scan for sizes, and know which figures a split has guessed |

Only the last was built. The follower is then sent entries up to that scan, or a snapshot. It limits the cost itself: once half of its reserve is gone, its
heartbeat says so, and it is sent nothing until that is back.

## What is left
- A full follower that lacks more puts than half of its reserve can hold, before it reaches the deletes, stays full. So does one whose ranges each lost too few keys to be scanned
  again (a quarter). A restart of its leader [no longer matters](../bugs/full-follower-stays-full.md). It is then missing like any other voter, and is replaced if there is another node.
- With values too small to be kept apart from their keys, one compaction can need more than the reserve. It is then given up and tried again. The run with
  200-byte values came down to the limit of a quarter of the reserve and recovered, but nothing bounded the size of a compaction. [That is mended](../bugs/deletes-wedge-a-full-disk.md).
- A store that something else has filled past three quarters of its reserve cannot flush, and so frees nothing by itself, unless [its log has room to lend](#a-node-deep-in-its-reserve).
- A large disk gets its space back at the pace of its compactions, which was not measured.

## A refusal with the wrong reason
Under the race detector, `TestFullDisksServeReadsAndDeletesAndGetTheirSpaceBack` once ended its fill with "n2 does not lead r2", where it expects "no disk space".
Leadership changes as the disks fill, so a thousand calls backed off in the client. Only a served request released others from that queue, and a full disk serves
none. So they left it one for each tick, and the rest timed out after 4 s with the refusal that had put them there: 1,847 calls in 20 traced runs.
A call that ends for lack of space now releases others too (`TestCallsThatHaveBackedOffLearnThatTheDiskIsFull`).

The test then failed again, in the same place, with "the node has stopped answering". Under the race detector the fill is an overload, and the leader hands over when its disk fills. A call that had
spent its 4 s waiting for room ended with whichever refusal came last, and without `ErrOverloaded`, so its caller could not know to pause and try again. It now has that error if its range was
overloaded meanwhile (`TestACallThatOverloadHasHeldUpSaysSoWhateverRefusedItLast`). The test of the full disk is unchanged.

It failed a third time, with "n3 does not lead r2", and we could not reproduce that under a trace. By reading we found one more way there: once a range serves again, its queue of calls
drains only as fast as answers come, and those at the back timed out with their old refusal. That now counts as overload too
(`TestACallThatWaitsBehindOthersForARangeThatServesIsOverloaded`).

**The real cause** was none of these. The test still failed in four runs of four of the whole suite, and we had been mending the message without asking why the range
was refusing at all. Five copies of the test side by side on busy cores, with every answer and every change of leader traced, showed it in the first batch:

| Time, s | What happened |
|---|---|
| 0 | The leader's disk fills. It holds its writes and picks a successor, which the overload has left 153 entries (about 38 MB) behind |
| 0.5 | Held writes expire as "cannot reach a majority". The client believes that, tries the followers, and hears "does not lead" |
| 1.0 | The handover times out. The leader takes that for a broken link, and steps down |
| 1.1 | The other follower is elected. It sends nothing to the full node, so its first entry needs the laggard too. It now refuses reads as well |
| 2.3 | The laggard has caught up, and the range serves. Calls that had already waited for room run out of patience, with a false reason |

No put can commit until the laggard has caught up, whoever leads, so that wait is owed. The election, the refused reads and the false reason are not.
A full leader now goes on leading while a voter is catching up, and hands over once a majority with room has. A leader that holds calls only for that
says "too busy", so its clients stay with it and report an overload. The script `full_leader_awaits_laggard` failed before.

Under that stress, which is far harsher than the suite, the test then passed 14 times of 15, where it had passed 4 of 5. In the last failure the starved nodes missed
each other's beats for over 1.2 s, and a leader stepped down for half a second. Calls that had spent their 4 s on the overload ended with that one refusal. The router had
exempted "cannot reach a majority" from the rule that it reports an overload. It now gives both reasons (`TestACallThatOverloadHasHeldUpSaysSoThoughItsLeaderWasDeposed`).

With [credits](admission.md) in place of the old limits, it failed once more in 15 stressed runs, with "n2 does not lead r2". That run had no trace. Traces of others showed writes that stayed in doubt for
over 10 s, and the router looked back only 4 s for an overload. It now looks back to the start of the call (`TestACallThatOutlastsPatienceRemembersItsOverload`).
Those traces also showed that a put which is in doubt when every disk fills was refused at each retry, and ended as unknown only after the full minute. [That is mended below](#a-put-in-doubt).

**A second cause** showed only beside the package's other tests: "no replica of the range can be reached", in 4 runs of 4. The trace had calls that were never sent in their 4 s, while the range
served others. The starved process was the client, so they had waited in no queue that the router watched. We stopped listing the places where a call can wait. If its range has served
other calls since it began, it has lost out to them, and that is an overload (`TestACallThatLosesOutWhileItsRangeServesOthersIsOverloaded`). The price is that a call which
began just before a real outage also has `ErrOverloaded`, beside the true reason.

After that fix the test passed three times of three beside other tests, where it had failed twice of twice. It also passed in one run of the whole package under the race detector, on 17 cores of its own.
It failed once more, with the same message and no trace, in a run of all packages on 15 cores with a load of over 100. Its nodes were then holding elections every few seconds.

**The cause of that message** showed at last in a trace of the client, with three copies of the whole package running side by side. There were two faults, both in the client.

- **It blamed nodes for its own reader.** Each answer releases waiting calls, and the connection's reader sends them. In a starved process that took over 300 ms for one frame of answers.
  The reader heard nothing meanwhile, so the node was taken for silent, and all its calls were sent again through the other two. That kept their readers busy in turn: a retry storm
  against three nodes that were answering. Silence now counts only while the reader is waiting for bytes (`TestANodeIsNotBlamedWhileTheClientIsTooBusyToRead`).
- **An old call could move the time of the range's latest overload backwards,** to its own start. Younger calls then ended without `ErrOverloaded` (`TestAnOldCallDoesNotBackdateAnOverload`).
  The trace showed calls of 7 s that ended so while their range was serving; this was the only way there that we found.

## A put in doubt
A leader answers the retry of a write that has applied from its sessions, on a full disk too. But if the first attempt was lost, each retry is refused, and no refusal proves that the first will never arrive.
The client therefore retried for its whole minute, and its caller was not told of the full disk until then.

| Option | Why not |
|---|---|
| Let retries into the log, out of the reserve | A thousand writers with large values could use all of it |
| Log an entry that only ends the doubt | It would give a true "not applied", but needs a new format for a rare case |
| End a write that is over 4 s old at its first such refusal | In an overload its first attempt may still be in the log, and about to commit |
| **End it as unknown once the range has refused such writes for 4 s** | Kept. Unknown is always true, and the error names the full disk |

The time is kept for the range and not for each call, because the range retries only one call at each tick. `TestWritesInDoubtEndOnceTheDisksHaveStayedFull` failed before, and
`TestAWriteLongInDoubtOutlastsAShortLackOfSpace` guards against the third option. The price is that a write which would have found room later in its minute now ends as unknown. Redis commands keep their own, shorter deadline.

## A goal that could not be met, and a disk that was noticed too late
The test failed once with "188 MiB are free, not 195". Its goal was the free space at the first refusal, plus half of the deleted bytes. We listed each node's files through eight runs.
All ended alike: the data shrank to the 18% that were kept (24 to 29 MiB), and the log held 153 to 181 MiB, mostly its retention. So 188 MiB free is what a node has that has freed everything.
But a node counts the writes in its memory as used, and refuses while they have yet to take their room. That run had 133 MiB free at the refusal, with a reserve of 96. **The test was wrong:** its goal
included room that accepted writes were about to take. We did not see that failure again; in 75 passing runs the old goal came within 7 MiB of all that could be freed.
[The replacement](../measurements/test-changes.md#the-goal-of-the-full-disk) keeps the goal for any node that has something left to free.

Repeating the test found **a fault of the system** as well. In one run of 36 a node stayed at 34 MiB free for good, with 146 MiB of data: each attempt to write its files met the quarter of the reserve that is kept for the log, and was given up.
The fill had gone on for 188 MiB, where most end at 150. A node looked at its disk every 20 ms only below the margin, and otherwise every 250 ms. On this disk the margin is 96 MiB above the reserve,
and the log and the data together took about 450 MiB a second. A node now looks every 20 ms whenever it is within 1 GiB of its reserve (`TestAFastWriterIsNoticedEarlyInTheReserve`, which failed before). That changes nothing on disks of over about 12 GiB.

| Build | Runs | Failed | Written until the refusal, MiB | Least free, MiB |
|---|---|---|---|---|
| Before | 36 | 1 | 141 to 190 | 17 or less, to 123 |
| After | 40 | 0 | 136 to 163 | 58 to 125 |

Three or four copies ran side by side, on a machine with a load of 20 to 60. 
## A node deep in its reserve
Such a node still stayed there. Its log had 128 MiB of retention that nobody needed, but to give that up would free the node only once: it would take writes again until the log had nothing left to give.
So the log now *lends* its room. Once half of the reserve is gone, it drops its retention and its spare files, and the node goes on counting those bytes as used when it decides whether to take writes.
Deletes and compactions may use them. The loan ends when the disk is no longer full by that count.

`TestANodeDeepInItsReserveFreesWhatIsDeleted` leaves one node 40 MiB of its reserve of 256, and deletes all keys. Without the loan it still had 136 MiB of data after 90 s. With it the test passes, and the node still refuses writes.
A node whose log is already small has nothing to lend, and a restart forgets the loan.
