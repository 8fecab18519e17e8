# The simulator has found silences that were never traced

Status: open.

**Open.**

**How it shows.** At `127170b`, 7 of 58,500 new seeds failed. None lost a write or gave a wrong answer. In seed 7119631 a range was silent for over 5 s, since an ignored leader won again after another had made way. Seeds 4103, 4354, 4807 and 4928 failed once slow disks were no excuse, and so did 1354 with a first fix.

**Cause.** Not traced. [Several causes of that kind](slow-voters-elect-nobody.md) have been mended since.

**What was tried.** Those six seeds pass now. That proves little, since every change redraws them, and there are likely more.

**A later search.** About 125,000 new seeds of all four kinds had seven failures. All are mended: [82022825 and 83082606](full-leader-is-called-healthy.md), [83090215](late-answer-passes-for-a-late-write.md), which was a mistake of the check, [82023609](old-heartbeat-ages-writes.md), [83091630](full-leader-awaits-a-lost-successor.md) and [83030127](accused-leader-spares-a-needed-follower.md). The last was:
- 83111846: a node that was deaf to some messages won an election 2.4 s after the votes were cast, led for the 2 s that it takes to be ignored, and then held a forwarded read for 0.5 s. The read missed its limit by a moment, although the range served again.

At `c240fc64`, 3,000 new disasters passed, and one of 20,000 new seeds failed, again by silence:
- 71016306: a leader was clogged as a move demoted it. After 3 s a node whose appends were lost won the election, and led for 2 s. A write missed its limit just as the next leader was elected.

**The first of these two is mended,** as far as a script repeats it: its voters [waited for as long as the candidate kept asking](voters-wait-for-a-deaf-candidate.md).

**The second is mended in part:** the move's target [no longer takes the term](moves-target-takes-a-voters-term.md) from a voter that stands. It still wins if that voter's disk takes over 400 ms to record its candidacy, since the voter asks for no vote until then.
Two faulty leaders in a row cost at least 2 s each. A node cannot know that its appends are lost before it has led, and to give a new leader less than 2 s would also depose sound ones whose followers are late.

**Another search,** from seed 91000001 at `5e5ccad4`, found [91007109](put-off-snapshot-waits-to-be-asked.md) and [91031195](leader-that-cannot-apply-tells-an-old-clock.md), which are mended.
In 91053976, with memory short, a node that had just woken from a pause refused a write as forgotten, and the write ended as unknown. That is [a write that ends as unknown](refused-write-ends-unknown.md), under "A late first heartbeat", and no silence.

**At `8a774bed`,** four of the 50,000 seeds from 93000001 failed, none by a wrong answer. In 93002874, 93023840 and 93024467 the range changed its leader once or more amid faults, and the next leader came too late; that is from a glance at their traces. 93042749 was not traced.

**With slow clocks among the faults,** at `6339ee26`, 9,000 seeds and 3,000 disasters passed, and one of 2,000 runs with copied disks did not. In seed 881 a leader's disk stalled while its clock ran at a tenth of its speed.
It goes by that clock in noticing a stall, so it asked for support for 5 s more, and one follower that had missed an append could not make a majority. That is [mended](slow-clock-hides-a-leaders-trouble.md).
The three seeds that failed at `292dc0cd` are [mended](../decisions/behind-or-stuck.md#three-seeds-that-failed-by-silence).

**With five replicas,** one of 3,300 seeds had a leader that two followers ignored and one acknowledged, while the fourth had a stalled disk. That one counted toward its majority, so it stayed. It is mended: `stalled_voter_of_five_keeps_no_ignored_leader`.

**At `50ce3b88`,** three of 12,000 seeds failed. All are mended: [72001350](simulator-keeps-an-old-queue.md), [72004765](leader-that-cannot-commit-tells-an-old-clock.md) and [72011362](full-leader-awaits-a-stalled-successor.md).
Seed 172 of `TestLeasesAndExpiryAtFullDrift` was [a leader that polled for ever](deaf-leader-polls-for-ever.md), and is mended too.

**At `5edb4baf`,** three of 26,500 seeds failed. One was [a mistake of the check](replay-forgets-a-transactions-keys.md), and one [a frozen range](frozen-range-needs-a-former-neighbour.md).
In 73009161 a move's last joint step had committed, but only the replaced leader knew, and that was cut off. Two of the three new voters had just rebooted. To them it was still a voter, so their doubt waited for it.
The manual lists that wait after a reboot. The check goes by the committed voters, and so did not excuse it. Neither was changed.

**At `d2f1e14d`,** eleven of 100,000 seeds from 74000000 failed by silence. Each was replayed, and run on for a minute under the same faults. Three never ended, and have causes of their own:
[74003432](doubters-wait-for-a-former-leader.md), [74083342](only-copy-takes-a-voter-for-a-learner.md) and [2000074018034](checks-misjudge-four-seeds.md), which was the simulator's mistake. The other eight ended by themselves.
Those marked † are of `TestTransactions`.

| Cause | Seed | What happened | Took |
|---|---|---|---|
| A [starved node](starved-nodes-fail-requests.md) leads | 74081742 | A move handed it the range. Its heartbeats were prompt, so it kept its support, while its followers' answers waited up to 14 s in its queue | 15 s to its first commit |
| | 74086704† | It won an election, and answered the write after the client had stopped waiting for that attempt | Just over 5 s |
| A starved voter is needed | 74082953, 74096156† | The leader held a write while acknowledgements came seconds late, and then answered "unknown" | 6.0 s, 5.7 s |
| | 1000074046986† | One voter was down, one starved, and the disk of the third took 217 ms. A transaction was answered late | 5.1 s |
| Two delays in a row | 74021450 | A voter that had missed a split [needed a snapshot](majority-waits-for-a-snapshot.md) first. Then a node whose appends were lost won, and led for 2.2 s | 4.6 s, too long for the retries of one read |
| | 74046092† | Beside a deaf voter and a lossy link, the first new leader stepped down after 1.5 s. The second refused the end of a transaction as overload, and lost the range too | A lock of 5.9 s |
| A clogged leader with a slow clock | 74085284 | It refused writes for 4.7 s, stepped down, and won the next election too. The third voter could not hear it | 6.3 s |

So five need a starved node, and the rest two faults together. A script with only the clog, the slow clock and a cut link did not repeat the last. No election was changed for any of them.

**At `e3d92e38`,** two seeds of the gate failed, and went unseen again after an unrelated change. Neither was fixed.
In 500000000006 of `TestDisasters`, a range's leader was destroyed, its newest voter lost its data but not its log, and the third had missed the move that added that one. It stayed down for 10 s, and a recovery set it aside although it had a majority. That has since been [traced and fixed](sound-replica-never-meets-a-damaged-voter.md).
Seed 1 of `TestLoad/growth` had a request of 1.4 s with no fault. That befell one seed in 20, as it does 0.4.0. The script `merge_meets_an_old_disk` also failed there, in one draw of 12, and was not traced.
Seed 25 of `TestTransactions` at `fcbafb2a` had no leader for 6.4 s among starved nodes.

**Test.** The script `mute_node_overtakes_a_slower_voter`, which is expected to fail. The untraced seeds have none: a seed shows its failure only at its own commit.

Seed 1000000005286 was [a late repair](changing-planners-repair-late.md), and no silence.

**At `c984b416`,** a run of seeds from 91000000 was stopped after some 31,000. Five had failed by silence: 91000459, 91008682, 91015302, 91020721 and 91030818. The first three were also tried at `90f975f2`, and fail there at the same moment. None was traced.
