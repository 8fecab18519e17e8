# Changes to fault tests, checked

When a fault test fails, the system is fixed and not the test. A test that is itself wrong is replaced by one as strict,
and someone who did not write the change checks it. This is an independent check of every commit up to 18dc49b that
changed an existing fault test, checker, script, limit, workload or seed.

## Weaker, and restored
| Commit | What was lost | Now |
|---|---|---|
| 0f1863e | The simulator checked only the first answer to each read. A leader that wakes and answers late is where a stale read would be. Its checks of writes became stricter. | Every answer is checked again. |
| c29d6e1 | No node was destroyed in a young cluster while any node was down or had anything unsynced: 31 losses in 497 runs, down from 45. The old rule was wrong, since it could destroy the only node that knew that a range had outgrown two voters. | Only that case is left out, and the guarantees state it. 45 losses again; 1,880 such runs pass. |
| 62ffba0 | The script `sender_hangs_up_unheard` was deleted. It passed even without the fix that it was written for. | It is back. `TestASendersNextOfferEndsItsLast` fails without the fix. |
| c4aeec5 | `TestEnginesAgree` went from 3 seeds to 1. | 3, which pass. |
| cce8fe7 | `TestEveryClusterEvensOutOnceFaultsStop` went from 150 seeds to 100. | 150, which pass. |

## Looser, and rightly
- **bdafda6.** A probe is no longer owed an answer if its range passed meanwhile through a voter set that had no sound
  majority. The promise is about every set that a range needs, so the old check asked for more than is promised. It is
  rare: 1,000 seeds pass under the old check too. The rest is stricter: transfers now wait as long as real ones, and an
  unknown write that no log holds must have had no effect.
- **4593343.** A simulated hang-up now crosses a link that is cut only the other way, as a packet does. It is still lost
  when its own way is cut. This is what ended the failure of seed 32642, and the store did not change: a sender whose
  receiver's hang-up is really lost, while beats go on, still waits 15 s. See [simulator.md](../decisions/simulator.md).
- **5e287d9, c9c0e01.** Fair shares leave out the system range, as the planner's do, with the same tolerance. Full and
  stopping nodes, both new faults, do not count as sound. Majorities are now counted without the store's own code.

## As strict, or stricter
- **0c88584** adds a lock around links in the test's file system. Seeds, load and checks are the same.
- **3027aee** asks for the same 4 keys, 64 times where it asked 4.
- **389b9ab** takes away the excuse for a node that exits over a spoiled disk. Damage is spread over kinds of file.
- **958ab13** adds probes, and excuses a Redis door's silence only when that door is cut off.
- **706c9ca** only rules out orders in the history checker, so it can reject more but never accept more. Running out of
  time still fails, and a new test compares it with the plain search.
- **1ef6311** names undecided keys, and still counts them as violations.
- **219347a** checks answers that were lost, too. **d16640f** adds a fault and a check; outside noisy times a crash now
  loses all that was unflushed, and random prefixes remain in noisy ones. `late_handover` keeps its expectations.
- **b628737, a93f14a, 828a6d2, f0d6857, 936b086, d44a20c, ad83c1d** only add.
  **1412b40** moves tests to another file, line for line. **144c067**
  removes a test with its feature, and e376a55 brings both back. **ddaea01, 523f322, 7b0587c, 9a83356, 96557d7, 5b01a63,
  712ad46** follow changes of wording or of an interface.

## Two later changes
An independent check of these two, by reading only. The counts that their authors give were not repeated.

- **4ab9ff5 is looser than the rule before c29d6e1, and rightly.** It spares a node only if no other replica has it on
  disk that a range has outgrown two voters. Without that node the survivors still need the old set's majority, so they
  must refuse. No checker changed, and the guarantees state the limit. One gap: they say "until another node has *heard*",
  while the simulator waits until it has *synced* that. The time between is promised and not tested, so the guarantees
  should say "has it on disk".
- **468400e is weaker.** `TestCachedRowsAreNeverStale` makes 3,000 writes where it made 20,000, with the same readers and
  checks, so a rare race has 15% of the chances to show. The commit says so, and its reason is time, not a failure. But
  that reason holds only under the race detector, and catching one missing guard 5 times in 5 says little of rarer races.
  It should keep 20,000 when the race detector is off.

## From 8c73fc4 to 5286a3b
An independent check of three commits, by reading only. **No existing test became less strict.**

- **5286a3b is stricter.** `TestCachedRowsAreNeverStale` makes 20,000 writes again, and 3,000 only under the race detector.
- **c87c535** adds a script, and lets `hang-up` act on a sender too. In its one earlier use, `receiver_hangs_up_unheard`,
  the node only receives, so that test is as it was.
- **f280261** only adds. Its test does not make sure that the command is already waiting when the router arrives, but it
  would fail on the old refusal.

## With one rule for dead snapshot streams (6126481)
Listed by their author, and checked below. No checker, limit, seed or existing script changed.

- **The simulator's stand-in for `transfer` follows the new rule.** It gives up after 1.5 s of silence, where it had a copy of
  the watch and 15 s. A sender that is stuck on its disk does not end its offer until the disk moves, as a real one cannot.
- **`TestSilenceOfALostNodeEndsATransferSoon` went with `Contact`.** It allowed 1 s after the beats had lapsed, which takes
  1.2 s. `TestEitherEndGivesUpOnSilenceByItself` allows 1.5 s from the cut.
- **`TestASendersNextOfferEndsItsLast` went with its mechanism.** The same new test shows that a receiver gives up unprompted.
- **`TestOnlySilenceEndsATransfer` is stricter,** as its limits are the constants: 1.5 s for 15 s, and progress within 750 ms for 3 s.
- Scripts gained the words `slow`, `clog`, `unclog` and `quietly`.

## With the sweep for long histories (8124d4c to bb76138)
Listed by their author, and checked below. No seed, fault or limit of a promise changed.

- **8124d4c gives the history checker a second way to decide a key,** after a run had failed by a timeout. The model and each
  key's time are the same, and a timeout still fails. Porcupine gets the first 1/32 of that time and the last half, so a key
  that only it can decide may now time out sooner. See [long-histories.md](../decisions/long-histories.md) for the evidence.
- **99f5da7** has `chaos` write its history to a file and judge what it reads back. An error in either ends the run without a verdict.
- **280409d adds load and checks:** a slow probe beside each of the 256 registers, judged like the other 64.
- **bb76138 is stricter.** A deliberate bug no longer counts as caught by a key that was only undecided.

## With the hunt for flaky tests ([flaky-tests.md](../bugs/flaky-tests.md))
Listed by their author, and checked below, from 00ab194 to fc74a1e.

- **`TestLongQueuesAreDecided` allows each key 100 s under the race detector,** for 10 s. Without the detector it is as it
  was, on the same histories. It is the only limit that changed.
- **`TestOneRangeCannotUseUpTheLimits` fills its range with writes,** as many as it had reads, and no longer reports each to a
  channel that nothing read. Its checks are the same.
- **`TestANodeThatHasNotJoinedRefusesRedisCommands` reserves its port,** which it used to find free and then let go.
- **`TestEveryClusterEvensOutOnceFaultsStop` gains two seeds,** 4284 and 6595, and loses none.
- **The deliberate bug `split-revives-removed`** follows a changed signature, and makes the same change.
- The deliberate bug `joint-counts-one-set` may now also be caught by a new script, `joint_needs_both_majorities`, which it makes
  acknowledge a write without the old voters. Its patch is the same.

## With the fix of `bench failover`'s collapse ([overload.md](../decisions/overload.md))
Listed by their author.

- **ac33ec6 changes how the load retries,** after that run had failed: from one goroutine, where each retry had its own. The
  schedule, pauses, deadline and what counts as failed are the same. But under a storm it retries more slowly, so this is a
  change of workload in a run that had failed, made because the fault was in the load. The product was not changed.
- **The load's writers send every 500 µs,** not 250, and collect garbage less often. The wait counts as latency.
- **`failover` gains an outage:** the hot range's leader is killed. The outages after it strike the next node in turn.

## From 00ab194 to fc74a1e
An independent check of every change to tests, checkers, stand-ins and the benchmark, including those listed above by their
authors. It was by reading, except where a run is named. No seed was dropped, and no existing script or simulator check changed.

### Weaker, and restored (d25cd04)
None of the three was on the authors' lists as a loss. Each new test passes 40 times under the race detector, and fails when
the code that it guards is taken out.

| Commit | What was lost | Now |
|---|---|---|
| b57e8fe | The pacer's test no longer showed that a held request leaves when no answer comes. | `TestAnAnswerThatNeverComesHoldsNoRequestBack`. It does not time the 1 ms. |
| 6692877 | After failing on a starved machine, the test of a range's limit went from reads to writes. The test was wrong, but then nothing showed that reads count. | `TestReadsCountTowardsARangesLimit` |
| 1b16fac | `TestWhileACommandWaitsItsTurnEarlierOnesAreAnswered` was deleted, though the behaviour stayed. | It is back, on a real router. |

### Weaker, and since mended
- **5db0990 lets `bench watch` excuse more,** with no change to `bench`. A node that is behind is now reported as slow, and
  `watch` lets a slow node hold any amount. Tried: five even nodes and an empty one that is slow pass as even. Being behind
  should excuse leaders only, not replicas or bytes. The store itself says who is excused, and the report does not name them.
  So "even" from `watch` holds only if no node was behind, or its share was checked by hand. Runs on one machine excuse
  nobody, but their figure for the busiest node's CPU now leaves such nodes out.
- **ac33ec6 changed the workload of a fault run that had failed.** It judges as strictly: the same schedule, pauses and deadline,
  and latency from when a request was due. But it presses less, since retries now slow down when there are many. The load was
  at fault for the CPU that it took, yet the client's window also stayed shut, and the client gained only a comment. So a pass
  shows recovery for callers that bound their retries. For callers that each retry by themselves, the collapse is not fixed
  and no longer tested. The cause was found by squeezing the nodes' CPU, not in the runs that first failed.
- **e26d9df** looks at deadlines through the Redis door once a second. A reply after 10 to 11 s may count as served, at 10 s.

### Looser, and rightly
- **d57111d** raised a limit after a failure, from 10 s to 100 s, but only under the race detector. CI also runs it without.
- **40758ec** lets a script catch `joint-counts-one-set`, after it was reported as surviving. The script shows that very bug.
  It is no longer shown that random runs catch it as a lost write.

### As strict, or stricter
- **The sweep (8124d4c).** No way was found for it to accept a wrong history. It passes a key only on an order that it has
  really followed, never on pooled doubts, and running out of time or room leaves the key undecided, which fails. It agreed
  with the plain check on 150,000 histories, 47,810 of them illegal. Both share the model of one key.
- **Dead streams (6126481).** The stand-in follows the shipped rule and takes its durations from it, and the bound on silent
  ranges is the same. The two deleted tests went with their mechanisms, and the new one allows 1.5 s where they allowed 2.2.
  The 2 s in `TestRepairOvertakesASlowRebalance` is the old value. Simulated keep-alives are lost only to a cut, never to noise.
- **e3a70f8, e26d9df** send the load in larger batches, and the wait counts as latency. Figures from before and after do not compare.
- **2301125** adds an outage, so for one seed the later outages strike other nodes than before.
- **99f5da7, 280409d, bb76138, fc74a1e** are as strict or stricter. **979dec6, 2c710c0** follow the split's new stages with the same
  tolerance. **a5c358b** removes a test with its feature. The other changes in placement, the log, storage and the rest only
  add, or follow an interface.

## Slow probes, after seed 546
`chaos` now excuses a slow probe by the descriptors in force when a fast one would have met the fault ([bugs.md](../bugs/early-bugs.md)).
An independent check agreed that the test was wrong, and **rejected the first correction,** which counted from the probe's last
answer and so could hide a real silence. The rule is the one that it proposed, and its counter-example is in
`TestASlowProbeHasTheExcusesOfAFastOneAndNoMore`.
A second independent check approved that version.

## The load's retries are as they were
`ac33ec6` is undone, since the check above found it weaker. Each retry has its own timer again.

## For the runs at full size
- **`bench watch` is stricter.** A node that is only behind used to be left out of "even" altogether. It is now held to its share of
  replicas and bytes, and may only lead less. The report names every node that had any excuse during the hold.
- **`bench report --faults` is new.** It fails a run in which any request took over 5 s. Failed requests are not excused either.

## A third way to pass a key, after seed 28341
Approved by an independent check, below. A change to elections drew new histories, and one of 36,000 seeds failed as *undecided*. The
simulator knows the order of writes from the logs, and with that order the history is legal. So `history.Check` now tries the
order in which the writes were given (`witness.go`), only for a key that Porcupine has not decided quickly. It passes a key only on a
whole order that it has built and checked against the same model, and otherwise the searches go on as before, in the same time.
Of 300,000 random histories it passed 70,614, and none of the 167,823 illegal ones. Three mistakes put into it were all caught.

## `shrink` waits a second before its kill
Listed by its author. An independent check, below, approved the wait and **rejected** the change to `window_test.go`.

With `--short` there is no hold, so the kill came at the very instant that "during" ended. A request counts in the second when it
was due, so those in flight to the killed node counted against the drain. One run showed it plainly: the drain's slowest write
took 1,180 ms and its longest stall was 94; the kill's stall was 1,185. The kill now comes at least a second later. The drain's
window, load and limits are the same, a write that the drain holds up is past its 500 ms by then, and a request that fails in that
second has no excuse. In three runs since, the drain's slowest write took 42 to 69 ms.

In `window_test.go` the model now compares with the limit itself, since `window.full` is gone. Its cases and checks are the same.

## From 0dde4ae to 19d9853
An independent check of every change to tests, checkers and benchmarks. It was by reading, except where a run is named.

### Weaker, and since mended (7b118ec, 3e167ce)
- **1874144: `window_test.go` no longer tests the rule that ships.** The model called `window.full`, and now has a copy of it.
  Before, the window's tests failed if that rule did not set `pressed`, or admitted twice the limit. Now all tests of `transport` and
  `router` pass with either mistake in `Conn.Admits`, and also if `Conn.tick` never hands `pressed` to the window. The model
  should go through the shipped code, or a new test should catch all three.
- **2e4c265: `bench watch` is stricter on a node that is behind, but looser on the others.** That node is left out of the mean of
  leaders, yet counts in the means of load. So a node short of leaders can seem to be short for its load's sake. Tried: 500
  equally busy ranges, led 40, 101, 120, 120 and 119, with the first node behind. That was "101 leaders for a share of 115",
  and is now even. Taking all three means over the same nodes rejects it again. Runs on one machine are not affected.

### As strict, or stricter
- **The given order (788b1f2).** The old failure was the checker's: seed 28341 is undecided without it, and passes with it. It
  places each operation once, only where the model explains it and nothing unplaced had returned before its call. Against a
  separate model and a brute-force search, it passed 1,322,004 of 2,000,000 histories and none of the 347,695 illegal ones.
- **`shrink`'s wait (f9c9657).** The old run charged the kill to the drain. A request of the drain still counts in full however
  late it ends, and failures in the added second have no excuse. That second's latencies are in neither window, so the
  *kill's* longest stall, which has no limit, may read a little low.
- **`bench report --faults` (8b9551d)** only adds ways to fail. It takes the list of faults on trust, and accepts an empty one.
- Not on their authors' lists:
  - **9f8e1fa** has the model of heat report every range each 20 s. The old tests also pass on the old model. But it changes
    `BenchmarkControlTraffic`, from 3,089 to 3,470 bytes a second at 80 busy nodes, so its figures from before and after do not compare.
  - **5f9b254** makes the bound that `RANGE` must refuse a byte longer. The old test forbade the documented way to the next page.
  - Storage's tests shorten the sweeper's new waits. The rest only add, move code or follow new names. Every deliberate bug still applies.

The same check read the sweeper, the elections of 8cb543a, the brake, the metronome and turns. It found no way to lose data,
answer wrongly, hang, or refuse a write that may apply.

## The two mends, checked
An independent check of 7b118ec and 3e167ce, by reading and by putting mistakes in. **Each is as strict as what was lost.**

- **The window's model (7b118ec)** has the same loads, seed and limits, and now goes through `Admits`, `tick` and `take`. It fails if
  `Admits` does not press or admits twice the limit, if `tick` does not hand on the pressure or publish the limit, and if `take` does not
  count an answer. It still copies the lines of `send` that count a request, but `TestAGrowingQueueIsRefusedUnsent` fails without those.
  One gap is older than the mend: nothing failed if `ErrBusy`, or a node's `Overloaded`, did not press. `TestAFixedBoundPressesOnTheWindow` now does.
- **`bench watch`'s means (3e167ce).** Its new case fails with the old means. The other nodes' leaders are now judged by the same
  figures as before 2e4c265, and with nobody behind nothing changes. It is not stricter than 2e4c265 in every case, since the means
  move for both sides: a node with too many leaders, whose load lies between the old mean and the new, is now excused. That is the rule as meant.

## The bulk load no longer times the machine
Listed by its author, and checked below. `TestABulkLoadIsSlowedNotRefused` failed when short of CPU
([flaky-tests.md](../bugs/flaky-tests.md)), and the test was wrong: it required 8,000 commands to be read, and their route found, within 4 s.

**One limit changed:** its calls end at the test's own minute, and no longer also at the router's 4 s of patience, which a real door's
calls never reach. The load, the cold start and the check, that all 40,000 answers are `OK`, are the same. Old and new were each run five times with
five mistakes. Both fail with no lines, and with lines that refuse at once. Both pass with only one of the two kinds of line, and when
the window may refuse callers that have waited.

## Shards, and two tests of the pace
- **The simulator lost a state, and has it back.** With [shards](../decisions/cores.md), a message is taken in the turn that also advances its replica. A busy node can still
  leave the replica waiting, with an order or a disk's answer coming between; the simulator's few ranges never filled a turn, as an independent check noticed. Each seed now
  draws how many shards there are and how large a turn is. This, and the shards' random order, changed what every seed plays. No limit changed.
- **`TestABadSpellThatMeetsALullDoesNotStayNormal` and `TestUnusedRateIsNotRaised`** failed after 95a8028. Over 300 seeds, the code before it also broke their bounds (45 and 33 MiB/s) in
  some, and the new code's rates were no higher. Each now runs 101 seeds, with the old bounds on the median and new ones, 75 and 36, on the worst.

## From a4abce5 to 7665ca7
An independent check of the last two sections, and of every other change to tests and the simulator. It was by reading, and for the pace by putting mistakes in.

### Weaker, and not yet mended
- **95a8028: nothing now fails if a lull that changed normal is not repeated** (`l.doubted` taken out of `lull.advance`). The bad spell's test was written for
  that rule, and without it gave 185 MiB/s against its 45. The cause is not the new bounds: steady moves now bring a lull anyway, so the test's rates are the same
  with the rule and without. The rule still matters where moves come and go. To mend it, add this test, which passes, and fails without the rule:

      p := newPlant(ceiling)
      p.normal *= 3
      p.run(lullEvery+lullLength, ceiling)
      p.run(lullEvery-lullLength-time.Second, 0) // Too few moves to call for a lull of their own.
      p.run(time.Second+Period, ceiling)
      if rate, _ := p.Rate(); rate != lullRate {
          t.Errorf("no second lull: %v", rate)
      }

### As strict, or stricter
- **The pace's bounds over 101 seeds (95a8028).** The old seed does break the old bounds now, with 51.7 and 34.9 MiB/s, so its own limits were raised. But those tests
  were wrong: of 300 seeds, 102 and 22 broke them without the change, and 52 and 16 with it. The new ones fail if an unused rate is always raised, or raised at 0.6
  or 0.64 of it in place of two thirds, if the tolerance is 1.45, and if neither kind of further lull is taken. So did the old seed. They also fail without 95a8028's lulls,
  which it passed. Both pass with a least tolerance of 1.2. The 75 fits these seeds and is no promise: the worst of 300 is 81.
- **The bulk load (d6871a2).** A door gives a command 2.5 s, so its calls never meet the router's 4 s of patience. The deadline, the load and the check are the same, and a
  refusal still fails it. What went is a limit on the machine's speed. The wrapper also moves the call's idea of now, and cuts its `spare` from 1 s to 250 ms.
- **The simulator (7698fa8).** No checker, limit or count of seeds changed, and the states that some seed must reach are the same. But one seed in nine has both of the
  shipped sizes, and a seed's number from before no longer names the same run. `TestShardsSideBySide` only adds.
- Not on any list: new tests, new checks in two old ones, and new names. `split-revives-removed.patch` follows the code and makes the same mistake. All 32 deliberate bugs
  still apply; this check did not run them. The benchmarks' loads and counting are unchanged.

The test that this check proposed is in as it wrote it: `TestALullThatChangedNormalIsRepeated` (8b07c10).

## `undecided_behind_unapplied` depended on the order in which two answers arrive
The script sends two increments from two clients, and expects the first to get 1 and the second 2. It printed each answer when it
arrived. The leader sends both at the same instant, so the order of the lines came from two random delays, and the idle log's new
sync ([health](../decisions/health.md)) changed the draws. The trace showed the right answers going to the right clients. The script now prints each
answer where its request was made (`in-place`). The expected lines are the same, and they now also say which client got which number.
The kept bug `decided-behind-unapplied` is still caught.

## The first draft of `overload_causes_no_election` was no overload
It raised the round trip between nodes from 0.8 s to 4 s in four steps, with one write at each step, and expected no election. The
leader stepped down: it knows an overloaded follower by its late acknowledgements, and there had been none for 2.4 s. Remembering them
for long enough would let a useless leader stay for over 4 s, against the promise of an answer within 5 s. An overloaded cluster
has writes all the time, so the script now offers five a second to a second range, with the same delays, and then writes once to the first.
It fails if late acknowledgements are ignored (the kept bug `overload-deposes-leader`). A nearly idle cluster whose round trip jumps
past 2 s does hold elections, and [health](../decisions/health.md) says so.

## A retry stays with its range ([sessions-and-splits](../decisions/sessions-and-splits.md))
The promise changed: a write in doubt is retried at the range that it was sent to, and may end as unknown after 5 s when memory is short.
- **The simulator's client** follows that rule, and keeps a session for each range. Runs with a small budget for sessions are new, and only in
  those does a client pause while in doubt. The history check gained two tests: no write applies twice under any of its IDs, and none applies
  that its client was told had not. A write's answer is now checked against the leadership of the range that it names, even after its key has left.
- **`split-drops-retry-record`** described what is now the design. Eight kept bugs replace it, and `retry_across_split` catches one of them.
- **`deadline-ignored`** can no longer make a write apply twice, since the write's age prevents that. `attempt_outlives_memory` still runs, with the same
  expectations, and the new `write_past_deadline` catches the bug by its output.
- **`forget-the-retry-record`** in `chaos` makes the same mistake in the new code, and is still caught.
- **Unit tests.** `TestSplitIsFoundDespiteStaleLookups` wanted one ID in both ranges, and now wants a session in each. `TestRetryAppliesOnce` retries at
  the old range after a split. `TestSessionsAreBounded` went with the limit that it tested, and `TestIdleSessionsAreForgotten` became
  `TestABusyRangeKeepsSessionsForItsRecall`. A deadline in the past is translated to an earlier time on the node's clock, where it used to become zero.
  The make-believe cluster of the router's tests keeps sessions for each range, so a retry at the wrong one applies twice there too.

## Zones, pauses and nearly full disks
These follow promises that changed; see [repair.md](../decisions/repair.md). They are checked below.

- **`TestEveryClusterEvensOutOnceFaultsStop`** asked that zones be kept apart as far as their number allows. It now asks that as far as their sizes allow, by
  the table in `docs/operating.md`, which it works out for itself. That is looser for very unequal zones; three of its seeds (55, 110 and 141) failed the old
  check under a first version of the rule. Seeds, faults and time limits are the same. Its full nodes are now given as free bytes, and have no room for any move, as before.
- **The simulator's `uneven`** no longer asks that every range be in both of two zones if one has less than a third of the nodes. With three zones it is as it was.
- **`TestPauseStopsBalancingButNotRepairOrDrain`** became `TestPauseStopsEverythingButRepair`. It requires that a drain wait, and checks the drain's end after the resume.
- **`TestNearlyFullDiskTakesNothing`** became `TestADiskTakesNoSnapshotThatItHasNoRoomFor`, with the same steps and the error's new words.
- **The kept bug `truncate-under-learner`** may also be caught as a broken promise of availability, since its move can now be abandoned where it took a second snapshot.

## Damaged data no longer retires a store ([damage](../decisions/damage.md))
The promise changed: a node keeps its ID through any damage to its data. These are checked below.

- **`TestASpoiledDiskRejoinsAsANewStore`** lost its cases "no data", "no tables", "no manifest" and "damaged tables". They moved, with the same harm and load, to
  `TestANodeKeepsItsIDThroughTheLossOfItsData`, which adds a damaged manifest. It requires that `status` show the finding, that the cluster heal, that the node then stand in
  for one that is killed, and that it keep its ID. The cases that stayed now also require the old identity among the files that were set aside.
- **`corrupt-disk` in `chaos`** picked one of four kinds of file, and accepted a retirement or else drained the node. It still does that for the log, one time in four.
  Otherwise it harms a data file in the same ways, and now the node may not change its ID, is not drained, and must heal within the same time. Replicas are still compared.
  Every run now sets `scrub-rate` to 128 MiB.
- **Two helpers of the storage tests** skip the tables of the journal, which used to share theirs with the data: `flip` still damages the one file that holds the keys,
  and `AllAtTheBottom` still asks that all of those reach the lowest level.

## A bad payload in the log no longer costs the store
The promise has changed ([log-damage](../decisions/log-damage.md)), and three tests expected the old one.
- `TestDamageIsNeverTakenForATornTail` flips a segment's last byte, which is in a payload, and expected `ErrDamaged`. It now requires that `Open` succeed, report a lost
  entry, and keep all 40 entries. Its other cases are unchanged.
- `TestDamageAfterOpenFailsTheRead` expected `ErrDamaged` from a read of a rotten payload, and from the write after a move of it. `TestABadPayloadCostsOneEntry` replaces it. It requires
  `ErrLostEntry` for that entry alone, before and after the move and after a restart, for rot and for an unreadable sector.
- `TestAnEntryThatRotsUnderARunningNodeRetiresIt` is now `...RestartsIt`. With the same fault, the loop must still end, but with `ErrLostEntry` and with no error that retires the store.

The log's test helper `churn` now also syncs between calls of `Reclaim`, since a move that takes several batches waits for that.

## The sweep of failed I/O waits once more ([failed-io](../decisions/failed-io.md))
`TestFailedIO` failed once in 36,700 trials, with "files were left open". It asked whether the DB had stopped just after it ended the fault, and background
work that had met the fault at the last moment could stop the DB later. The test then expected a DB that it had not closed to have no open files.
With that window widened on purpose, the same failure came 8 times, each with a stopped DB. The test now waits for background work before it asks, and
with the window still widened it passed. No check was changed or removed. This is checked below.

## A full node evicts a connection instead of refusing one
The promise has changed ([node-bounds](../decisions/node-bounds.md)).
- `TestSlowIdleAndExcessConnectionsAreDropped` expected a connection beyond the Redis port's limit to get `ERR`. It now requires that the newcomer be served and the idle connection closed.
  Its other three cases are unchanged.
- `TestOnlyNodesExceedALanesLimit` is gone with the limit for each lane. `TestALoginEvictsTheIdlestClientOfTheLargestParty` requires that ten peers beyond the limit neither evict nor are evicted.
- The transport's tests of order and loss used answers to forwarded reads as their messages. Those now take a lane of their own, so the tests send forwarded requests of the same sizes.

## A connection's commands on one key are in flight together
The promise has changed ([pipelining](../decisions/pipelining.md)): a command no longer waits for the answer to the one before it on its key, and ends with that one if it fails.
These are tests of `internal/resp` against a fake backend, and the changes are checked below.
- `TestErrorsSayWhetherAnythingWasApplied` sent its commands as one pipeline, and expected a write behind a refused one to succeed. It sends the same commands one at a time, and expects the same replies.
- `TestAfterUnknownPipelinedCommandsOnTheKeyAreRefused` expected `MSET b 1 a 1` behind an unknown write of `a` to leave `b` alone. Its part on `b` is now sent at once, so the test uses an `MSET` of `a` only.
  `TestNothingTakesThePlaceOfAFailedPartWhileTheRestOfItsWriteIsAtWork` covers what a partly failed `MSET` now owes.
- `TestOnlyOneWriteOfAPipelineOnAKeyIsUnknown` keeps its expectations under another name, since several writes may now be unknown.
- The order and the time of a key's commands are now the router's business. `TestTheBudgetCountsFailuresAheadButNotSuccesses` gave way to `TestWaitingBehindSuccessesCostsNoTime`,
  `TestWhenTheHeadFailsSoDoAllBehindItUntilTheCallerKnows` and `TestCommandsBehindAHeadThatRunsOutOfTimeGetNoTimeOfTheirOwn` there, and `TestGetsWaitingOnOneKeyShareARequest` to `TestReadsShareARequestOnlyIfItIsFreshForAll` in `internal/chain`.

The simulator's seeds and `chaos` gained clients that pipeline, so a seed now draws another run. The simulator's replay used to see that a write had applied by the record of its session.
A chain saves that record once for a run of links, so in an entry with a chain the replay goes by changes to the data, and by each write's first result.

## From 054a3ef to 1b427da
An independent check of the sections above from `undecided_behind_unapplied` on, and of every other change to an existing test, script, kept bug or
checker. It also covers new tests that were changed after they had failed. It was by reading, except where a run is named. The machine was busy.

### Weaker, and restored
| Test | What was lost | Now |
|---|---|---|
| `TestNoClientExhaustsANode` | After a failure, the valid clients connected before the abuse began. The promise has no such condition. | They start together. The short form passed 8 times, and the long form of six abuses once. |
| The same | A hostile client waited 500 ms before it connected again. | It connects again at once. The short form passed 4 times. **The long form failed for one of seven abuses;** see below. The pause between unread requests stays, since it hurt the old code more; three abuses passed without it too. |
| `TestALeaderThatCannotReadItsDataDoesNotHoldUpAMove` | It repeated `verify` after any failure, so it forgave replicas that differed for a while. | It waits for health and compares once, and passed 4 times. Waiting for a voter and not any replica was stricter, and stays. |
| `TestFullDisksServeReadsAndDeletesAndGetTheirSpaceBack` | It repeated every refusal but a full disk's, so it forgave a range that was unavailable while it filled or took deletes. | It repeats only overload, and passed 4 times. The refusal that prompted the change did not recur, and its cause is not known. |
| The simulator's `repairs` | It asked that a sick node's voters be replaced, which is the promise, but no longer that the node be called dead. | It asks both, except after two faults that do not show on a node that holds nothing. The planner stops changing before the second check; see below. 1,500 seeds pass. |
| `dead_after_spans_planners`, `sound_nodes_outlive_planners` | Both were rewritten to catch their kept bugs. That dropped a repair with a new planner every 1.2 s, and the check that nothing moves. | The old forms are back as `repair_spans_planners` and `absent_node_harms_no_other`. The first omits a line of `status` that had shown a planner with no reports yet. |
| `snapshot-acked-before-durable` | Its new script sent no snapshot. It caught the bug only because founding a cluster uses the same code. | `snapshot_outlasts_power_cut` cuts the power of a snapshot's receiver, and catches it. |
| `local.WaitReady` | A node that said that it was cut off counted as ready, also when `chaos` asked whether the cluster was whole. | That counts only if no other node is running. |
| `TestMessagesArriveInOrderAndIntact...` | 100 messages, where there had been 200. | 200, with the old sizes and some of the new. |
| `TestRestartedPeerIsFoundAndTheLossReported` | After the reported loss it sent until it was heard, where one send had had to do. | One send. It passed 20 times. |
| `TestABeatOvertakesABacklog...` | It went with the old loop, and nothing then bounded what a heartbeat waits behind. | `TestOneReadTakesLittleOfABacklog`, which fails if a read drains its socket. |
| `TestEnginesAgree` | It compared `CachedView` in place of `View`. | It compares both. |

### What the restored checks show, and is not fixed
- **A flood that overflows the kernel's queue of new connections can keep a valid client out.** With 8,192 unfinished handshakes on the native port, and a queue of 4,096,
  one of five new native clients could not connect in 4.3 s. We infer the cause from the error, a timeout of the TCP dial itself. Connected clients were served, and memory stayed at
  414 MiB. The pause had hidden this. That was one run, with nodes of two cores. The guarantees now say so, and the long form of that abuse can fail until it is mended.
- **A node that holds nothing stays `suspect` while the planner changes more often than every 2 s.** It has no peers to speak against it, and each planner gives it 2 s to report.
  So the first form of `repairs` did ask for more than is promised. No replica is affected, and `docs/operating.md` now says so.

### The promise changed, and the new test is as strict
- **Sessions that stay in their range.** The history check is stricter. `deadline-ignored` is now caught by its script's output, since it can no longer make a write apply twice.
- **Damage.** The cases that moved to `TestANodeKeepsItsIDThroughTheLossOfItsData` ask for more than before, as do `corrupt-disk` for data, the three tests of the log, and
  `TestAPartThatStorageHasLostWaitsWithItsLog`, which also checks that the log is untouched.
- **Zones and pauses.** The checks follow the table in `docs/operating.md`. All 150 seeds of `TestEveryClusterEvensOutOnceFaultsStop` pass the old check too, which asks for more than that table.
- **Eviction, and pipelines.** The new expectations are those of `docs/operating.md` and `docs/redis.md`.

### As strict, or stricter
- **Kept bugs** must now be caught by a named script, where any seed or script would do. All 74 were caught in a run. Three of them accept `settles` because a script whose output differs now goes on to
  the final checks, and these report the replica that never came back. `truncate-under-learner` accepts `available` too, and is still caught by its output.
- **`undecided_behind_unapplied`** was wrong about the order of two answers, and now also says who got which. **`overload_causes_no_election`** tests the promise as it is worded, with steady writes.
- **The simulator's `muffle`** now lasts through a lull, so its node no longer counts as sound there. The check after all faults end is as it was.
- **`TestFailedIO`** asked too early, and checks the same. **The full disk's target** now starts from the free space that was measured, in place of an estimate.
- **The black hole, the stuck peer, the stuck read and the rotten entry** have new harnesses and the same demands. **The dashboard's test** follows a change of one word.
- **`localtest.Start`** skips its wait only with under three nodes, where it could never end. The tests of the metronome, the pacer, the spacer and the shared loop went with those mechanisms.

## The simulator destroyed a node that a range still needed
One seed of 6,000 broke `settles`. A range had grown from two voters to three, and its leader was destroyed in the instant in which it applied the end of that move. The other two had the entry,
but not the news that it had committed, so they needed the leader's vote for good. The guarantees exclude just that: such a range can lose no disk "until another node has it on disk that the move is done".

`canLose` was meant to keep that rule, and had a bug. The ledger learns of a descriptor at once, but of entries only after the node's turn. In between, the search for the entry with which the range grew
found none, and answered as for a range that had always had three voters. It now answers that no disk has that entry yet. That spares a node only in that gap, in which no other node can know of the commit.
No checker changed. The seed passes with this change alone. This is checked below.

## From 5809d85 to d744538
An independent check of the restorations above, of `canLose`, and of the later changes to existing tests. It was by reading, except where a run is named.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `canLose` (5809d85) | Yes. It destroyed a node that the guarantees say a range still needs. | Yes. In a run of 6,000 seeds the new case spared no node, and 972 were destroyed. So it hides nothing, but no seed now reaches it. |
| `repairs`, two scripts and a kept bug (b194f39) | It asked too little. | Stricter. Its two exceptions, `clog` and `muffle`, lose no check that the form before it had. The kept bug now names a script that sends a snapshot. |
| Peers and views (1b427da) | They asked too little. | Stricter. The largest message is sent 4 times in place of 16, among twice as many, and is no smaller. |
| Abuses, the full disk, failed reads, `WaitReady` (5bac15f) | They forgave too much. | Stricter. Each drops an allowance and adds none. |
| The tests of the shard pool (030acf4) | The rule for waking a thread changed. | Yes. They test the new threshold just below it, as they did the old. |
| `TestASnapshotIsScannedFromMemoryAtOnce` and three others (48bc47d) | Yes. In a cache of 2 MiB a full bucket can evict a row by chance, and a cache promises no hit. | The checks are the same, in 64 MiB. But two of them then raced reads against commits without any eviction. `TestEveryKindOfReadSeesOneRecentMoment` now does that in the smallest cache. |
| `TestABulkLoadIsSlowedNotRefused` (f1b49d8) | Its wrapper went with the method that it wrapped. | Yes. The load and the check are the same, and a lane ends only at its deadline, which is what the wrapper arranged. |

The other commits only add tests, and 78b51aa makes the simulator fail on a report that does not decode.

The new test of reads passed 100 times. It was run five times against each of six mistakes in the caches and the overlay. It caught five of them every time, and a scan
that ignores a newly sealed layer twice.

## A command whose answer the fault itself cut off
`TestALeaderThatCannotReadItsDataDoesNotHoldUpAMove` failed once, under the race detector, because `drover move` ended with `EOF`. The move makes the leader read its unreadable data, which
restarts its node, and that node was probably the one that owed the command its answer. No promise covers that answer: a failed change may have happened. The test now accepts a broken
connection there, and no other error. It still requires the damage to be reported, the target to become a voter, and the data to be sound.
An independent check agreed that the old test was wrong, but saw that a repair could also make the target a voter. As it asked, the source must now have lost its replica too.

## From 574dbce to 8d935a6
An independent check of every change to an existing test, script, kept bug, rule of the random runs, judgement of `chaos` and limit of `bench`, and of new tests that
were changed after they had missed. It was by reading, except where a run is named. Tests have the names that they had then.

### What this check shows, and is not fixed
- **A busy range that answers nothing gets other ranges' calls refused** ([since mended in part](../decisions/admission.md#a-silent-range-took-its-neighbours-credit)). `TestOneRangeCannotUseUpTheLimits` went with the rule that one range may have a quarter of a client's calls, but
  its promise stands. Its successor, `TestARangeThatAnswersNothingHoldsUpNoOther`, stops its load at the first call that waits, and forgives one refusal. We had `routertest` ignore one key, sent that key
  increments at a steady rate for 3 s, and wrote to another range of the same node every 10 ms. Each cell is one run. The silent range takes the connection's whole credit again as soon as its calls fall overdue.

  | Writes a second to the silent range | Other writes that failed, and the longest wait, at `574dbce` | At `ed5d7d6` |
  |---|---|---|
  | 3,000 | 0 of 276; 7 ms | 0 of 273; 49 ms |
  | 10,000 | 0 of 277; 9 ms | **123 of 273;** 1.06 s |
  | 20,000 | 0 of 269; 4 ms | **220 of 267;** 1.05 s |
- **Delay alone can now refuse calls.** The old `TestDelayAloneRefusesNothing` had a link of 700 ms, and the new one ends at 400. At 700 ms and half the capacity, the model refuses 711 to 4,111 calls a second.
  Its cases of a stall for 2 s went too, since a call now waits for 1 s at most, by design.
- **An overload ends later than it did.** `TestOverloadIsShedAndEnds` required calm within 1 s of twice the capacity, with callers who never retried. With callers who retry twice, the model takes up to 3 s at 1.6 times, 4 s at 4 times and 5 s at ten times.
  The limit of `surge` is 3 s. `TestASlowLogIsOverloadThoughReadsAreQuick` has no successor, since the new model has only writes.
- **A slow receiver can delay the others by more than its test allows.** Placement's `even` now lets its cluster settle for longer, which is right for a set-up. Without that, one case of the new
  `TestASlowReceiverDoesNotHoldUpTheOthers` takes 1.30 times as long, against a limit of 1.25. Every other test passes both ways.

### Weaker, and restored
| Test | What was lost | Now |
|---|---|---|
| The random runs' `sound` | Any starved node or lossy link excused its ranges from answering, however mild. `chaos` grants no such excuse. | Only a node that is stopped for over 90%, loses over 5% or handles under 200 messages a second does. 6,000 seeds pass. With no excuse at all, 14 of 1,500 fail. |
| `ignored_leader_needs_no_grace` | The write had had 2.1 s, and got 5.1 s. The old form was wrong: the new leader is elected after 2.03 s, and the client's pause then decided, by 9 ms. | It has 2.2 s, which is one pause more. |
| `TestAdmissionHoldsAtEverySeverity` | It looked for recovery only 5 s after the surge, whatever the severity. | It looks from 2 s on after a mild surge, and from 3 or 4 s after all but the worst. |
| The mix "few and busy" | Its skew was lowered from 0.5 to 0.3 when a node ended with 1.26 of the mean. That node's busiest range had 0.51 of the mean, which "even" leaves out, so the check was wrong and the workload was not. | `TestGrowthEvensOutAllButOutsizeRanges` has the old workload, and the rule as `docs/operating.md` words it. |
| `TestWhileACommandWaitsItsTurn...` | Its successor has no command with several keys. | A second test has an `MSET` whose last key waits. Both still have a fake router, where the old one had the real one. |

### The mechanism went, or the promise changed
- **The brake, the lobbies, the lines and the window.** `TestTheExcessWaitsAndIsRefusedUnsent` and `TestAWaitForCreditEnds...` keep what mattered: a refusal is unsent, comes late enough to stop a spin, and each call applies once or not at all.
  They succeed `TestAGrowingQueueIsRefusedUnsent`. `TestLastingRefusalsAreNotRetried` lost only the check on the grace that is gone.
- **`bench overload`.** `surge` keeps its three limits, and adds p99, unknown writes and elections. It offers 1.6 and ten times in place of twice, and its callers retry.
  Its recovery was loosened after the first runs: up to 3 s in which retries keep the attempts above the peak no longer count. That fits the target's words, "once the nodes can hold the load", but is **weaker than the old limit,**
  and refusals cause those retries. Quote `recovered_after_surge_s` too, which has the old meaning. The severe phase also got more cores, and finds its peak on those.
- **Relief and "behind".** Their tests went with them, and `bench` has one excuse less, so `TestEveryExcuseDuringTheHoldIsNamed` is as strict. `TestASwampedCluster...` lost its relief and gained an upper bound.
- **`TestLeadersLeaveASlowNodeAndReplicasStay`** gives the planner 7 s in place of 1. The node now sheds its leaders itself, which `slow_leader_hands_over` and the sweep of severities check with no planner.
- **The pace.** The tests of the learned baseline went with it, and no unit test now ties the pace to write latency; only the limits of `bench` do. The floor now takes 48 sublevels or 16 GiB of debt in the test, where 15 or 8 did,
  since the pace now falls in proportion. That is a change of the system.

### As strict, or stricter
- **`overload_causes_no_election`** has the same load and the same check of the term. It asks for the verdicts while its write is outstanding. The old form passes too at `ed5d7d6`. **`silence_shows_across_planners`** watches three times as long.
- **`TestFailedIO`.** On a dead disk a failed write is as good a reason to stop as a failed read, so the test was wrong to require the read's. It now orders the two and requires the same; other trials have the write fail first.
  Without the ordering it passed 8 times, so the race is rare. `FlushNow` gives up only once the store has halted, and then returns its error, as `Close` does. A failed look at the free space must now cost nothing.
- **`TestAWaitForCreditEnds...`** was wrong, since credit can come at any moment. It repeats only if the call was sent, and checks that outcome too.
- **`TestAFailedReadStopsARewrite`** fails each read in turn. The test of the filter's damage finds the filter and no longer guesses. A move's source must have lost its replica.
- **`TestMessagesArriveInOrderAndIntact...`** was wrong to leave its sender without a sign of life, since real nodes send heartbeats. It sends the same messages, and now checks the answers too. It passed 5 times under the race detector.
- No kept bug was removed, and `chaos` and the other runs of `bench` only gained judgements.
- **`TestMessagesArriveInOrderAndIntact...` at 4a7638b and cdb424a (an independent check)** is as strict as before: the messages and the checks of order, length, loss and one connection are unchanged. Replacement is still tested by `TestBlackHoledLinkIsReplaced` and `TestANodeThatNoDialReachesIsStillHeard`, and the latter fails when the redial is taken out. One gap remains: the package's tests all pass if input no longer renews `reachedAt`, so none shows that a connection in use is kept for more than a second.

## From cf59cba to 0099ae3
An independent check of five changes, by reading and by the single runs named.

- **The router's tests of credit (`cf59cba`): as strict.** `useUpCredit` and `TestTheExcessWaitsAndIsRefusedUnsent` only ask in a new way whether a call waits; the load and the checks are the same.
  `TestAWaitForCreditEnds...` cannot end until an unsent call has met its deadline as not applied and overloaded, and a sent one must end as unknown. Both passed.
- **`TestAPeersRequestsShareTheRaftConnection` (`cdb424a`): as strict about sharing.** It still requires every answer intact, under the right role, and one connection. It now lets an early `Unknown` precede the answer,
  and turns replacement off. So it no longer notices, as it could by chance, a node that is wrongly taken for silent.
- **`ack-before-sync` and `leader-counts-itself-early` (`50f24c5`): as strict.** They plant the same mistakes, for the same script and promise. Both were caught, as `durable broken`.
- **Faults through `node.Platform` (`675d1d9`): as strict, and they reach the nodes.** No limit or check of `e2e` or `chaos` changed. Every old hook has a successor: the dials of peers, snapshots, control and the Redis router,
  writes and reads of the log, syncs and reads of data (direct reads too), room, lost appends, the pin limit and events. `drover` rejects the flag, so the wrong binary cannot pass without faults.
  The tests of failed reads and of lost appends passed, and each needs its fault to show. `chaos` was only read.
- **`overload-many-clients`: a real check of 2,000 connected clients, but weaker than its first form,** which was never committed and is judged from its description. It still checks every increment, doubt, memory and recovery.
  It has a quarter of the calls, no longer has the clients all connect at once, and excuses the recorded clients. It asks only one write from each range in 5 s, has no floor on what is served, and does not require a refusal.
  Nothing replaces the cold start; that needs clients in processes of their own.

  **Our one run of it failed, and was not repeated.** It did overload the nodes: 84,457 calls were served and 140,963 refused. No answer was wrong. But service fell from 9,082 to about 1,200 a second, one range took no write for 5 s,
  one client got 2 calls against a median of 33, 29 recorded writes ended in doubt, and 61 of 67 calls still failed 3 s afterwards. The machine was running other tests (a bare sync took 1.49 s, and a sleep ended 1.25 s late),
  so the cause is open.

### `slow-one` judged a node that "even" leaves out
It reported "even, but not in leaders" for a node that was still marked slow, which `docs/operating.md` exempts. It now waits until no node is marked slow, and then judges all five as before.
Both waits share the old 90 s, and a mark that stays is a failure. It passed its one run: the mark cleared after 7.7 s, and the cluster was even 10.8 s later. `slow-two` ends in the old way, and can fail for the same wrong reason.
This change was made by the author of this check, so it had a check of its own, below.

## From 5ec1e5d to 620a6d7
An independent check of every change to an existing test, script, kept bug, judgement of `chaos`, limit of `bench` and scenario of `tools/check`. It was by reading, except where a run is named.
The commits that only rename were compared word by word, and change no number or condition. No limit of `bench` changed.

### Weaker, and restored
| Test | Was the old test wrong? | What was lost | Now |
|---|---|---|---|
| `TestOneNodeServesWhatIsSound/the_system_range` (be70674) | Yes. The member list had moved to a blob file, so damage to it rightly spares the first range. The new case reads more keys, and requires the planner to be gone. | No case damaged a table block of the system range any more, or lost it together with a user's range. | A third case does. All three passed three times. |
| `TestAForgottenNodeStaysOut` (4d2d4cf) | No. The new form is harder, with a paused leader and a checked load. | No node *started* with a member list that still named it. | It runs both ways. Both passed three times. |
| `chaos`, on errors that are not retryable (ca9294d) | Only for a time to live before an upgrade is finished. | `ErrUnsupported` counted as a proper refusal of any request, in any run. | It does only for a time to live, in a run that began at an older version. |
| `TestBackupUnderLoadAndFaults` (9bfab7c) | Yes. A backup that has passed its estimate now shows no percentage. | Nothing checked the percentage any more. | `TestProgressHasAPercentageUntilItPassesItsEstimate` does. |

### As strict
| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `slow-one` (5ec1e5d) | Yes. `docs/operating.md` leaves a slow node out of "even", and shows it as slow until its leaders are back. The scenario judged all five nodes at once. | Yes. It judges the same five by the same 5% within the same 90 s, and a mark that stays now fails too. `slow-two` still has the old flaw, which can only fail it wrongly. |
| `TestPruneForgetsOnlyTheOldestRemoved` (844d4bb) | Its mechanism went: a removed node is now forgotten after a time, not beyond a count. | Yes. Its successor still requires that a live node stays, and adds that no ID returns. |
| The metrics that alerts name (b7be648) | No. | Stricter. The same check also covers the Grafana dashboard. |
| `TestMistakesGetOneClearLine` (f18c56e) | Yes. It required the advice `drover up` for a user who had named a node. | Yes, for the new advice. |
| The Redis scripts (ea27970, b875014) | `HELLO 3` and `SET ... EX 10` are now served. | Yes. `HELLO 4` and `EX 0` meet the same refusals. |
| `TestValidate`, the pinned formats, `TestTheLastNodeSaysWhatItKnows`, the dashboard's tests | No. | Yes. They gain cases, or a new message. No pinned byte changed. |
| The simulator and `lincheck`, for expiry (ca9294d) | No. | Yes. Only keys that were given a time to live may vanish, and they have clients of their own. A retry's value is now compared too. Seeds draw differently, and all run at the newest version. |
| Nine kept bugs (b5b2671, c68f1bf, 0e86a97) | Their context moved. | Yes. Each plants the same mistake, and each was run and caught. |
| The simulator, for recoveries (7c97d49) | No. | Yes. Each new excuse needs a fence, a bar or a disaster, and an ordinary seed has none. |
| `TestRecoverFromTheLossOfTwoNodesAndTheSystemRange` (d99959c) | No. | Stricter. One lost node is now paused, and must be replaced when it wakes. The other is still killed and restarted. |
| The surge of `chaos` (d34b5b3) | Yes. It stopped waking nodes while it waited for its callers, so a pause of 30 s could last for minutes. | Yes. The load and the judgements are the same, and a pause lasts as long as was drawn. |
| `TestAdmissionHoldsAtEverySeverity` (f06fa4e, 2d9b8d4) | No. | Stricter: p99 may be 1 s in place of 1.2, and 500 ms in more cases. Its model of a node follows the node's new rule for what is late. |
| Skipping the upgrade tests (3a6bc6c) | They needed the old version's modules, which a machine may lack. | They now also skip if those cannot be listed. `.ci/run` still fails then, in its run of `chaos`. |

### The goal of the full disk
`TestFullDisksServeReadsAndDeletesAndGetTheirSpaceBack` [could ask for more room than the deletes free](../decisions/full-disk.md#a-goal-that-could-not-be-met-and-a-disk-that-was-noticed-too-late). Its load, its timing and its goal are unchanged, with one exception.
A node whose data files have lost 15/16 of the deleted bytes does not owe the room that its accepted writes had yet to take at the refusal. The new form fails when a full disk does not flush its deletes,
and it caught a node that was stuck in its reserve. This change was made by the author of this check, so it still needs a check of its own.

## From 620a6d7 to 1982808, and the goal of the full disk
An independent check, by reading except where a run is named. It leaves out the script `slow_leader_is_needed`. No seed, limit of `bench` or limit of a scenario changed, and no test or kept bug was removed.

**The goal of the full disk (f30622f) is looser, and rightly.** The old goal counted room that accepted writes were about to take. A node is excused only that room, and only once its data files have lost 15/16 of the deleted bytes,
where the old goal asked for half. But the excuse had no floor: if the files had moved to another directory, their size would have read zero, and any node would have passed. It now also needs the files to hold at least half of what was kept.
That form passed its three runs. One gap remains: on an excused node, a Raft log that stays too large by up to the excused room goes unnoticed.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The surge of `chaos` (d34b5b3), checked again | Yes. No paused node was woken while it waited for its callers. | Yes. It still waits for every caller, and judges the same counts. A node that exits meanwhile is now noticed sooner. |
| `TestAdmissionHoldsAtEverySeverity` (f06fa4e, 2d9b8d4), checked again | No. | Stricter: every p99 that failed before still fails. Its model takes the rule for lateness from the product. It passed its one run. |
| `TestOnlyABusyLogLeavesGapsBetweenItsSyncs` (7004b5b, 1982808) | No. It followed a constant, which was then put back. | It is as it was. |
| The tests of the shard pool (7004b5b) | No. Their load was a literal that depended on `maxDiskWait`. | Yes. They ask for as many threads, with the same checks. |
| The kept bug `late-leader-needs-all-accusers` (5b30139) | Its context moved. | Yes. It plants the same mistake. It was run, and its script caught it. |
| `chaos`, on expiry (414565e) | No. | Stricter. Times to live also go through the Redis port, except in upgrades, and there are two more kept bugs. |
| `tools/check` (2fe7282, 38a604b) | No. | Yes. The exempt buckets, the excuse for a recovery and the skip without `-old` serve only new scenarios. Keys with no Redis command go to the same checkers. A pipeline's call is now timed before it is encoded, which widens its interval by that much. |

## Two tests of `drover recover`
These were judged by an independent check of the recovery. It also made the two changes, so they still need a check of their own.

### What a repeated recovery may lose
After seed 7041 of `TestDisasters` failed, its check excused any lost write that needed a working range's log, once a recovery had been repeated. **The first check was wrong, and the second was too loose.**

The seed was replayed at 7c97d49 with the first check, and with the logs' bounds in the trace. The only copies of the key were kept files from before a split, which had applied entries 341 and 343 of a range that still worked.
One log of that range began after entry 304 at the first attempt, which a crash ended. Two seconds later, before the second attempt had made any change, it began after entry 361.
The promise excepts a write if the entries before it are lost, and the same write is lost if the operator starts two seconds later. To keep the entries, a working range would have to stop truncating for as long as the operator takes,
so the system was left alone. The guide now states the case.

The second check did not ask whether the entries were gone. It also covered the log of the key's own range, if that was taken for dead by mistake, which must lose nothing.
The check now looks at the disks again when a key is rebuilt. It excuses a write only if the recovery was repeated, the write needed the log of a working range from which the key had split, and it can no longer be reached.
All that it excuses, the second check excused too.

| Run | Second check | Now |
|---|---|---|
| Seed 7041 at 7c97d49 | Passes | Passes, with 11 writes excused |
| Seeds 1 to 12,000 at 7b0921a | Not run | All pass. 2 writes are excused, in 7,247 repeated recoveries |
| A deliberate bug: no recovery after the first reads a working range's log | Of the three seeds to the right, only 970 fails | Seeds 970, 5259 and 7894 fail, of 8,000 |

### The write that a retired store did not have
`TestRecoverReadsStoresThatAreSetAside` lost its last write in 5 of 9 runs with two threads. **The test was wrong.** It stopped two nodes straight after the write, wiped one, and removed the other's log.
In eight more runs the disks were read before that. In the four that failed, the spared node had stored the entry but not applied it, so the test itself deleted the last copy. In the four that passed, it had applied it.

A second write to the range now tells the follower of the commit, and the test requires all that it did before. A new case leaves only the log, and needs no second write. That case failed, and found [a bug](../decisions/recover.md#what-went-wrong-on-the-way).
After the fix both passed 15 runs of 15 with two threads. In three of those, all the tests of `recover` shared two cores with two busy loops, and passed.

## Two changes to elections (5b30139), and the script `slow_leader_is_needed` (d34f21e)
An independent check. Seeds cannot judge these changes: about one in 10,000 fails with or without them, and each change redraws them all. So we took each change out, and ran families of scripts that differ only in their delays. The figures are writes that were answered.

| Family | With both | Without the first | Without the second |
|---|---|---|---|
| One voter's disk has stalled, and the accused leader takes the range's messages 1.1 to 1.7 s late | 20 of 20 | **0** | 20 |
| The same, but only acknowledgements are late, by 0.8 to 1.4 s | 20 of 20, with no election | 20, with 10 elections | 20 |
| The leader crashes, and one survivor takes the range's messages 0.3 to 1 s late | 20 of 40 | 20 | **14** |
| The same, but that survivor's pre-votes are lost, and the client waits 9 s | 40 of 40 | 40 | **20** |
| The leader crashes, and votes are lost for 2.1 to 3.5 s, so that a longer wait could only hurt | 40 of 40 | 40 | 40 |

**Both changes stay:** the first, that a slow leader stays while the others need it, and the second, that a candidate waits longer for votes. Each gains where it was meant to, and neither lost in any family. Neither touches a lease, since they only put off a step down or a campaign.
The third row also shows the limit that the guarantees state. No script checked the half of the first change that is about a failed transfer. `needed_leader_is_slow_to_vote` and the kept bug `failed-transfer-deposes-needed-leader` now do.

**The replacement was right in its reason, but weaker, and is now mended.** The first form dropped the leader's answers to probes, so its follower could shun it, which is meant to end a leadership. Its demand for no election therefore held only by chance: in 12 of 20 variants at `d34f21e`, where the
form itself saw three elections and still had its write answered. The new form held in all 20, and catches the same kept bug. But it lost the first form's other demand, which is a promise: that the range answers although its needed leader may be shunned.
`needed_leader_is_deposed` restores that, with the first form's faults and timing.

## From a891951 on, and the corrections to the new outside checks
An independent check, by one who wrote none of these changes. No seed, limit or kept bug changed, and no test was removed.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The floor under the full disk's excuse (8140388) | Yes. It would have excused files that it could not see. | Stricter, since it only adds a condition to the excuse. It passed its one run. |
| The excuse for a repeated recovery (b45ab37) | Yes, too loose. The first check, before that, asked for more than is promised. | Stricter than the one that it replaces. We planted the bug again, that no later recovery reads a working range's log, and seeds 970, 5259 and 7894 each failed. Seeds 1 to 2,000 pass, and excuse no write in 1,222 repeated recoveries. |
| `TestRecoverReadsStoresThatAreSetAside` (cf1d66a) | Yes. An acknowledged write need only be in a follower's log, and the test deleted that log. | Stricter. With kept data ignored, only the case of the data fails, and with kept logs ignored, only that of the log. Both passed 4 runs of 4. |
| `TestAnArchiveGivesWhatIsSoundAndNothingElse` (cf1d66a) | No. | Stricter. `Load` gives `ErrAllLost` only for errors that the old condition allowed too. |
| `TestTrouble`, `TestRestoreResumes`, `TestTheLastNodeSaysWhatItKnows` (d9fe55e) | No. | Stricter. They only gain assertions. |

One gap remains in the simulator's excuse. It looks at the logs when a rebuilt range first runs, and not when the recovery read them, so it also excuses entries that were truncated in between, or whose node is down just then.

The three corrections in [the sixth round](independent-check.md#the-sixth-round-expiry-upgrades-backups-and-recovery) were compared with the drafts that failed, and with those runs' reports.

| Correction | Was the check wrong? | Is it as strict now? |
|---|---|---|
| Reads of backups and scans have no order among themselves | Yes. They overlap, and share no connection. | Yes. They are still bound by real time, and each Redis connection keeps its order. |
| A cluster of one node does not wait for three voters | Yes. That wait could never end. | Yes. Its writes, the last scan and `verify` are still checked. |
| Gaps are measured before the emptied spans' history is dropped | Yes. It counted the dropped writes as a stall. | Yes. The limit is the same, and now sees the whole record. |
| A node with 0.1.0 may refuse new commands after the upgrade is finished | Yes. It cannot know them. | Yes. Only connections to that program are excused, and what it refuses must not apply. |

**One loosening was not listed.** The first draft required each split under load to succeed. Since a split waits for its range's move, the final form did not wait, and only logged a failure, so a run with no split at all would have passed.
A fault may rightly end any one split, so a scenario now reports how many succeeded, and fails if none did. `expiry`, `backup`, `upgrade`, `recover` and `recover-in-upgrade` then passed one run each, with 16 of 16, 21 of 24, 10 of 16, 7 of 8 and 8 of 8.
The other splits lost their connection, or were cancelled when the load ended. That change was made by the author of this check.

The other commits up to 4921306 only add tests, scripts and kept bugs. Each of the four new kept bugs was run, and its script caught it.

## From cb83e4b to c8dc1ba, and the count of splits
An independent check, by one who wrote none of these changes. No seed, limit, workload or assertion was loosened, and no test was removed.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `TestFailedIO` waits for the reading of tables' statistics (4c7ff7a) | Yes. Pebble empties its list of pending tables before it reads them, so its metrics showed an idle DB during those reads. | Yes. The wait only gains a condition, and the disk stays faulty throughout the first wait, so those reads now meet the fault and are judged. |
| It waits for the reading of a flush's marker (c8dc1ba) | Yes. That read runs on a goroutine of ours, after Pebble counts the flush as finished. | Yes, for the same reason. |
| Its dead disk holds up a write, and fails it, under one lock (4c7ff7a) | Yes. A read could fail first in between. The test then required a report of damage from a DB that the write had rightly stopped. | Yes. The same operations are held up, for the same second at most. |
| `tools/check` fails if no split succeeds (3440036) | Yes, too loose. | Stricter, since it only adds a condition. The counts are read after the load has stopped. It is a weak floor, which one split of 24 would meet. |
| The kept bug `moving-voter-stands-first` (c8dc1ba) | No. Its function moved to another file. | Yes. It changes the same line, and the patch applies. |

We ran the full sweep of `TestFailedIO` on shape 0, once with each harness. Both passed: the old one failed 3,684 operations in turn, and the new one 3,704.
We then planted two bugs. With Pebble's background errors ignored, the same three cases failed under both harnesses.
With the error from reading the marker ignored, both passed, probably because the file system beneath has already stopped the DB by then.

`AwaitIdle` still samples. It misses the marker's reader if that has taken its signal but not yet its lock, at two samples in a row, so a rare false failure remains possible.

**The simulator's nodes no longer register while their disk is stalled (783a7d1).** This was checked by reading. It changes the simulator's copy of a node, and none of its checks, seeds or limits.
The old copy was right for the old agent. The new one tests the same `Stats().Stalled` as the agent now does, before each try, and also tries again after a second.
As [the bug's entry](../bugs/early-bugs.md) says, the script therefore tests the rule, and would still pass if the agent lost it. The other commits up to 7ee8ac8 only add scripts and a kept bug to the tests.

## A slow node keeps the system range
`TestASlowNodeSharesItsLeadersEqually` failed when [the planner was made to stay on a slow node](../decisions/relays.md#the-planner-that-would-not-stay), because it counted the system range among the leaderships that must all go.
It now counts user ranges. Its fault, load and times are the same, none of the six may stay, and a peer may get three of them where it could get four of seven. `slow_planner_stays` says what becomes of the system range.
Its author made this change, and [an independent check](#from-127170b-to-da89014) accepted it.

## The hold rides out a lapse
All of this change was later [taken out](../decisions/lapses.md), and its tests are again as they were before `da89014`. So are the heal checks that the next section adapts to it.

[The reasons](../decisions/lapses.md) are given apart. Their author made these changes. **[An independent check](#from-127170b-to-da89014) took back the one to `bench`**, which the next paragraphs describe.

**How `bench` judges even.** Runs on one machine, which excuse no node, are judged as before. On several machines, a hold begins and ends only with a look that passes the old rule, so `seconds_to_first_even` cannot be shorter.
A look in between that fails the old rule used to restart the hold. It no longer does if all of these are so:

- A look passed the old rule less than 20 s ago.
- The status names at least one live node as `slow` or `lapsed`.
- All that the old rule asks of ranges, replicas, bytes, garbage, live nodes and moves still holds. A `lapsed` node is not excused from any of that.
- Each other node's leaders pass the old rule, or lie between the mean and the mean plus all that the named nodes lack of it, give or take 5% or one range. That mean is over the live nodes that are not nearly full.
- Each other node's requests pass the old rule over those same nodes, with what the named nodes lack of the mean added to the upper limit only.

**This rule is looser than the old one, on purpose.** `seconds_to_even` is the start of the hold that lasted, so it is shorter in a run in which a lapse would have restarted the hold. The report then names the node in `excused`.
`TestTheHoldRidesOutOnlyAShortLapseOfANamedNode` has a case for each condition. In one way the rule is stricter: the status now stops calling a node `slow` a minute after it may lead again, even if it still lacks leaders.

**Two tests of placement.** `TestTheOthersGetEvenWhileANodeWaitsForItsLeaders` required that the cluster is *not* even while a named node waits for its leaders. That was the flap, and it now requires the opposite.
`TestLeadersAreEvenWithinOneRangeUnlessANodeIsSpared` now calls `Unsettle` before it asks, so that it goes on testing the rule without lapses, with the same seed and limits.

## From 127170b to da89014
An independent check, by one who wrote none of these changes. Three of them made a check weaker, and those checks are as strict again. No test was removed, and no seed or workload changed.

### Weaker, and put right
| Change | Why it was weaker | What we did |
|---|---|---|
| `bench`'s hold rides out a lapse | The target is a cluster that stays even for 60 s. The new rule's own test passed one that was uneven for a third of the time, and it excused any node that had lost a leadership, slow or not. The old rule was not wrong: the cluster missed it. | `bench` has its old rule again, and its test of the new one is gone. The status keeps the new rule. |
| The status calls a cluster even while a node waits for its leaders | No test was edited. But chaos and the simulator both take that word as proof that leaders even out after the faults, so they stopped waiting for the node. | Both now also require that no excused node is short of leaders (`Status.ShortOfLeaders`). That is a little stricter than before, when a node that was still slow could lead nothing. |
| Chaos's finale came before the only comparison of replicas | Its outage outlasts `dead-after`, so a replica that the drawn faults had left different could be replaced unseen. | Replicas are compared before the finale too. |

The end-to-end tests and `tools/check` also use `drover wait --even`, mostly to prepare a cluster. They now accept a named node that lacks leaders, and we left them so.

### As strict as before
| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The rest of chaos's finale, and "not tried" | Yes. It printed "ok" for checks that had judged nothing. | Stricter. The finale has a random stream of its own, and follows the drawn faults. |
| Chaos's check of stepping down | It is new. | It only adds violations. `mayAnswer` was rewritten with the same meaning. |
| Its count of requests without a majority | Yes. It counted requests that could not have failed the check. | The verdicts are the same, and only the count is lower. |
| `lead-on-without-a-majority` counts only stepping down | Yes. The bug broke neither of the old promises any more. | Yes. Its faults, seed and length are the same, and a slow failover no longer passes for a catch. We checked this by reading only. |
| Three kept bugs name new scripts: `refused_snapshots_keep_the_backoff`, `resumed_support_is_a_new_epoch`, `deposed_appends_delay_no_campaign` | The old scripts were right, but had stopped catching these bugs. | Stricter. The old scripts stay unchanged, each patch makes the same mistake, and each new script catches it. The first depends on a count, 61 to 66 against 79 or 80. |
| Patches that followed moved or renamed code | No. | Yes. Each makes the same mistake. |
| `TestASlowNodeSharesItsLeadersEqually` counts user ranges | No, but the behaviour changed on purpose. | Yes for user ranges. `slow_planner_stays` now pins down the system range. |
| `TestTheOthersGetEvenWhileANodeWaitsForItsLeaders` requires "even" | No, but the behaviour changed on purpose, and a named slow node was always excused in `bench`. | It asserts as much. A new test bounds the wait. |
| `TestLeadersAreEvenWithinOneRangeUnlessANodeIsSpared` calls `Unsettle` | No. | Yes. That switches the new allowance off. |
| `bench`'s limits for `thousand` | They are new. | No other run's limits changed. The 5% cap on excuses is an added condition. Latency is not judged, and the target sets no limit for it. |
| The key queue's test no longer calls `Reusable` | No. The method was removed. | Yes. It waits for the same state, in a queue that is never abandoned. |
| The read-ahead pool's invariants, the simulator's checks of chains and pending bytes, shared set-up in `resp`, renames | No. | The same or stricter. |

We built 13 of the simulator's kept bugs, among them all whose script or mistaken line changed, and each was caught by the script that it names.

**One run of chaos with these changes failed**, and was not repeated. It had seed 1, 10 s of faults, and only two cores for its five nodes and all their load. Both comparisons of replicas and both waits for the cluster to heal passed.
But in the finale's surge, which took 12 s where it should take 5, 34 writes ended as unknown, and two ranges refused a probe as overload for 5.3 s. No answer was wrong. We suspect the two cores, but have not shown that they were the cause.

## Writes in doubt connect first
`TestWritesInDoubtEndOnceTheDisksHaveStayedFull` failed once under the race detector, with a call that ended as "not applied". The test assumed that all its 200 writes are sent. But if the first dial takes over 250 ms,
they wait in their range's queue, and some run out of time there. A sleep in the dial gave the same failure three times of three. The test now makes one call before it starts, and passes with that sleep.

An independent check found that the answer had been true, that the test was wrong, and that the new one is as strict. A connection that falls silent under extreme load could still break its assumption.

## Three scripts switch detours off
`drain_awaits_current_view`, `lost_report_is_repeated` and `sound_nodes_outlive_planners` cut links to keep reports from the planner. That worked only because of [a bug](../bugs/broken-link-kills-a-sound-node.md). They now say `plan no-detours`, so the same reports are lost as before.
Their faults, times and expected outputs are unchanged, and each still catches its kept bug.

The kept bug `empty-node-awaited` names a new script, `empty_node_delays_no_verdict`. Repairs [no longer wait](../bugs/no-repair-while-planners-change.md) for what that bug delays. Its old script stays, unchanged.

An independent check found these as strict as before. It ran the three scripts' kept bugs, and `empty-node-awaited`, `election-ends-outage` and `short-countdown-dropped`; the last two only follow
changed lines, and make the same mistakes. All six are caught. The placement model's new planner now inherits the zone limit, as a real one does, and `TestTheZoneLimitOutlastsAPlanner` fails if that is not saved.

## Elections that end on evidence
| Test | What changed | Why it is as strict |
|---|---|---|
| `slow_voter_votes_in_time` | It expects one new term in place of two | Stricter: no term is wasted |
| `refused_snapshots_hurry_no_candidate`, `refused_snapshots_keep_the_backoff` | The full disk has also used half of its reserve | Their snapshots are now rescues, which a merely full disk accepts. They are refused again, and the kept bug `refusal-ends-back-off` is caught as before |
| The kept bug `candidate-gives-up-early` | It takes out the new rule, and names `late_voter_ends_an_election` | The line that it changed no longer decides when a term ends |
| The kept bug `deaf-node-is-pardoned` | Retired | A node that hears nothing now asks for no support, so a pardon gives it none. The script stays, and so does the rule, for peers of 0.1.0 |

An independent check found the first three as strict as before. The fourth left that rule without a test, so `TestNoPardonHoldsForANodeThatHearsNothing` now fails without it.
It found two more changes stricter than what they replace. The simulator gives 10 s to a range that needs a disk slower than 250 ms, and used to excuse every slow disk. `chaos` slows disks by up to 450 ms in place of 200,
and still allows 5 s, so a long run of it may meet [the bug](../bugs/late-voter-needs-over-five-seconds.md) for which the simulator has that allowance.

The kept bugs `rescue-waits-for-pace` and `overload-deposes-leader` were later moved to lines that had changed, and `.ci/run` came to skip a `longOnFewCores` test that `go test ./...` has run.
An independent check found that both make the same mistakes and are caught by the same scripts, and that each such test still runs once.
`.ci/run` also runs one `long` test at a time for every three cores, and one more, in place of eight. No limit changed, but on few cores those tests now disturb each other less.

## Two races in the outside check's test of evenness
Both are in `tools/check`, and neither changes a limit, a fault, a workload or a seed.

| Check | What was wrong | Now |
|---|---|---|
| `expectEven` | It asked three separate questions: `wait --even`, `ranges` and `status`. A swap of two leaders is reported in halves, for up to 44 ms. If that fell on the second question alone, a true "even" was judged by a list from an uneven moment | It asks for the list before and after the status, and judges it, as before, once the two agree in every leader and replica. Ranges that never stay put fail at the same deadline. So that a short false "even" cannot hide behind that, every status that says even is now also judged by its own counts of replicas and leaders, with the same 5% or one range |
| `net-dead-after`, and `net-planner-links` likewise | It healed the links and at once expected every node to have its share. A node that is still dead has none, so "even" was true for the second until it revived. This shows only once repair works | It first waits until every node is `live`, and fails if one never is. That wait comes out of the same 120 s |

An independent check, by reading, found that both old checks were wrong. **`expectEven` had become weaker in one way, which is mended:** a move that went on throughout a status that said even, and took a step
between the two lists, was passed over. Any replica that is in both lists, and no voter in either, now fails it. `net-dead-after` has the same limit and one more check. No cluster can know of a mended link
at once, so its wait is right, but the scenario no longer shows [an early "even"](../bugs/even-before-a-dead-node-returns.md). A test of the coordinator does.

A second check, by reading, found that the mend (`expectNoMoveThroughout`) only adds a way to fail, and changes no limit. A move that begins or ends between the two lists is still judged by the next pair.

## The manifest and the journal have copies
These follow [that fix](../bugs/one-bit-costs-all-data.md).

- `TestABadManifestOrJournalCostsAllTheData` asserted the bug. It now removes the copies first, asserts the same, and has "WithoutACopy" in its name.
- The helper `damage` requires that one file holds a text, and now passes over copies. Tests that took the last file named `MANIFEST-*` name the original, and some the copy as well.
- `AwaitIdle` also waits for the copying of tables. `TestFailedIO` is unchanged, and its rules cover the new reads and writes.
- The scenario `bad-sector` of `tools/blockfault` runs `drover wait` before `drover verify`, which failed while a node that had joined anew was still taking its old place.
- `TestABadPageOfAnEarlierJournalCostsOneNodeNoKey` harms only tables that hold the word "journal", and `TestTheScrubDoesNotCostOneNodeAllItsKeys` passes over files of under 64 bytes.
- `TestDeletingSmallValuesFromAFullDiskFreesIt` runs by default with three disks of 1 GiB and keys of 1,000 bytes, and not with one of 2 GiB and keys of 200.

An independent check found the first five as strict. Tables of records now lack values too, and are not what that test is about; a file of under 64 bytes is no table. A wait before `verify` excuses no failure of it.
The last is another workload: the report of the bug had it fail in both of its runs, but the case that first showed the bug runs only with flags. That was run again, once, and passed.
`TestFailedIO` was [made to fail by chance](../bugs/copies-and-crashes.md) by the new reads; the engine was changed, and not the test.

## A repeated recovery has no excuse
`TestDisasters` excused a write that a working range's log had dropped between two runs of `recover`. That was [a bug](../bugs/repeated-recovery-loses-a-write.md), and the excuse, `truncatedAway`, is gone.
The check also counts leftovers and their tails among what has survived. Both changes make it stricter.

A script without a control plane now shows its nodes the ranges' descriptors while it settles, as the range map would, so that they can delete their [leftovers](../bugs/missed-split-deletes-the-other-part.md). It still requires that no such data remain.

An independent check found that all three are as described: the first two are stricter, and the third gives a node only what its range map would. It found two more changes, which had not been recorded:

- `checkKeepsItsCopies`, itself new, lets a node delete a leftover once it has had no room for a snapshot of that part. That follows a change of behaviour, and takes nothing from the checks that there were before.
- The script command `damage` can spare a range's data from before a split. No older script asks for that.

`TestALogThatFillsDuringARecoveryKeepsWhatHadSurvived` is [no longer expected to fail](../bugs/full-log-loses-a-write-during-recovery.md). It and its neighbours keep their faults and limits, and also require that the histories are dropped.

An independent check found that test stricter: it has the same seed, limits and writes, and only its excuse is gone. The simulator's new demand that no tail or history is left takes nothing from the older checks.

## Old disks

- `loopDisk.remount`, after a power cut, mounts a copy of the image. With the same file, a mount namespace that any other process had made meanwhile kept the dead file system alive, and every read gave EIO. The blocks are the same.
- `TestForgetfulVoterFromABlockSnapshot` always runs, as [a known bug](../bugs/copy-of-blocks-votes.md), and ends once it has seen the stale read. `TestAForkIsKeptAndReported` checks what follows.
- The simulator damages a log's entry at once, where it used to wait for a later frame. That is stricter.
- Chaos's kept bug `trust-an-old-disk` also takes out [a second defence](../bugs/short-log-panics.md), which had made it harmless. Its faults, seed and promises are the same.
- The new `TestCopies` does not require that a mere majority answers, which is [the price of doubt](../bugs/copied-directory-votes.md). `TestSeeds` still does.
- `TestDamageIsNeverTakenForATornTail` flips two bits of a header where it flipped one, since [one is now mended](../bugs/one-bit-of-the-log-costs-the-store.md). `TestNoSingleBitOfASegmentCostsTheLog` requires that no entry is then cut off. An independent check found it as strict: damage that is not mended must still be reported, and `TestEachBitOfAFrameIsMended` requires the very bytes that were written.

An independent check found the first five as strict as before; it did not look at the last. The image is copied only after the file system has been shut down, so it gains nothing that was not synced. The block-snapshot test still fails on a stale read, and runs on if there is none.
The exemption for copies applies only in `TestCopies`; that test runs only sound copies, so it shows that doubt ends, and not that it protects. `blame-a-sound-disk` changes the same line as before, under a longer anchor.

That check made two changes of its own. `TestCopies` failed in 6 seeds of 2,000 because it required what no program can know: that an entry which only one voter has, and which has rotted there,
was not committed with the help of the copy. Its operator now vouches for a copy once an entry has stayed lost for a minute, as for a node that is gone for good. All else is still required of those runs.
The dashboard's tests ignore what the browser's own `chrome://` pages say on the console, which without a network is a complaint about fonts; any line from the dashboard still fails them.

A second independent check judged both, by reading.

- **`TestCopies` was wrong, but is now looser than it need be.** No copy can know whether it helped to commit the rotten entry, so to wait is right, and `docs/operating.md` tells the operator to vouch then. No check of answers, seed or limit changed.
  But the operator vouches for all of a node's replicas once any node has had a lost entry, in any range, for a minute. It does not ask whether another voter has that entry. So a doubt that wrongly kept an entry from healing
  would now end after a minute, and pass. It should vouch only if no voter has a sound copy of the entry. That was [mended later](#a-stricter-testcopies). The wait itself is [a known issue](../bugs/copy-waits-for-a-rotten-entry.md).
- **The dashboard's tests were wrong, and are as strict.** A line is passed over only if it has `source: chrome://`. The dashboard's scripts come over HTTP, and the checks of the page are the same.

## Overload
- `TestAnOverloadOfLargeValuesCostsOnlyTime` is unchanged, and passes on four cores. It compares speeds, so it runs only if selected. `.ci/run` has the same load as `TestAnOverloadOfLargeValuesCausesNoCollapse`, which also allows no unknown write, but asks for a tenth of the best rate and not half.
- `TestLargeValuesStayWithinMemory` runs at 128 MiB in place of 256. That is stricter: it had passed at 256 before [the fix](../bugs/large-values-collapse.md).
- `FuzzMessage` no longer encodes [what a node never does](../bugs/fuzz-message-fuzzes-nothing.md).

An independent check found the last two as strict as before, or stricter: the fuzzer still decodes what it no longer encodes. The test that `.ci/run` has for large values is weaker than the one that it
stands for, which is kept unchanged. It catches the collapse, which served under a twentieth of the best rate, but not a halving. On a busy machine that load was served at 95 of 166 a second.
The check also found that `TestLateNodesGetNoStormOfResendsAndLookups`, which had been left out, shows [a real bug](../bugs/late-node-gets-each-write-many-times.md). It is in, unchanged.

## Backups, the member list and drains
An independent check found that these fixes loosen no existing test. `TestALateManifestLeavesASoundBackupWhereNothingStopsIt` became stricter: it now also restores, and compares.
Each of their tests on real processes fails without them, except `TestABackupNeedsNoConditionalWrites`, which guards what worked before.

A test that timed [`split` after the planner's death](../bugs/split-waits-for-the-planner.md) on real processes was rightly not kept. It allowed 3.5 s, where an election may take 5 s.
It passed 8 runs of 8, and `TestASplitWaitsForItsNodeButNotForThePlanner` checks the cause without a clock.

With [a second copy of the member list](../bugs/retired-store-without-a-roster.md), the tests that flip a bit in `roster.json` no longer leave a node without a list. `TestANodeWithoutAnyRosterIsGivenOne` does.
An independent check, by reading, found that it spoils both files, and requires the node to start, get a list and serve. The older tests keep their faults.

## The order of Redis commands, old values and sessions
An independent check found each of these as strict as before.

| Test | Change | Why it is as strict |
|---|---|---|
| The fake backend of `resp` | After a failure it refuses a key queue's commands until one is `CaughtUp`. It passes on options, and honours `ReturnOld` | That is what `KeyQueue.admit` and a range do. No expected reply changed |
| `TestMultiIsNoticedWhenTheNodeHasNoMemoryLeft` | Its parser has the new field `dropped` | As a connection's has. The checks are the same |
| `counter.send` in `statemachine` | It ends the batch before it checks the invariants | [Sessions are now saved](../bugs/pipelines-poison-the-log.md) at the end of a batch, and not of an entry. Nothing may be unsaved then |
| The kept bugs `retry-answered-without-lease`, `writes-wait-for-learner`, `forward-restarts-age` | One line each follows the code | The mistakes, scripts and promises are the same |
| The two tests in `interleaved_chains_linux_test.go` | `long` in place of `heavy` | The limits are the same, on a busier machine |

That check also found that two new tests passed without their fixes. It made these changes of its own.

- `TestNoWriteOfAPipelinePassesOneThatGotTryAgain` has a fourth node, which is not paused. A node that reached no other refused the whole pipeline at once. Without the fix, over 1,500 writes now pass.
- `TestARangeAnswersAfterPipelinesOfExpireOnLongValues` is unchanged, and passed without its fix with the data in memory. `TestFewRewritesOfLongValuesEnterTheLogAtOnce` does not.
- `TestAStopOfTheClockWithoutAWitnessIsNoticed` is no longer expected to fail. It and its neighbour ask `Testify` what they asked `Await`.

## An excess on a slow machine
`TestTheExcessWaitsAndIsRefusedUnsent` failed once in a run of CI on a saturated machine, and in 5 of 60 runs under stress. Its node answers nothing until a call has been refused. But overdue calls give their credit back,
about 3,000 a second, so a test that starts them more slowly has no excess, and nothing is ever refused. A sleep in its loop gave the same failure.

The node now says that it is congested after 2 s, by when a quick machine has had its first refusal. The calls and the checks are as they were.

An independent check found that the old test was wrong: at 2,000 calls a second it fails on sound code, and the new one passes. Both fail if calls are refused after a quarter of `MaxWait`, or never.
But only the old one failed if calls are refused only by a node that says it is congested. So the node now says nothing if all calls were started within `MaxWait`, and on a quick machine the test is the old one again.
It then fails in all three cases, and passes at 2,000 calls a second.
A second check, by reading, found that this only takes the congestion away. The calls, limits and checks are the old ones. A machine that needs over `MaxWait` to start the calls still gets the easier test.

Neither test notices if the gate alone never refuses, since the router does after 4 s. The gate's own tests do.
A second independent check, by reading, found **none of them weaker.** It did not repeat the runs without the fixes.

- The pipeline's test was wrong, since it could not fail. It still pauses both followers for as long, sends the same 3,000 writes, and requires a refusal and no `OK` behind one.
- The test of `EXPIRE` lost nothing, but is no evidence for its fix. The new one needs no real clock, and fails if no rewrite enters the log, or over 128 do.
- The neighbour is stricter: it requires `Vouched`, where a wait that had run out used to pass too. The test without a witness now accepts `Unvouched`, which is only a word.
  `TestARetryWithoutAWitnessIsOfAnyAge` requires that the router then sends the write as an old one, so the two together ask what the old test did.

## The last changes, up to 033dc00
An independent check, by reading, of the other changes to existing tests since 3ef7b41. Their authors had not listed them.

| Change | Is it as strict? |
|---|---|
| `TestAClientCannotKeepTheTurnsForHandshakes` has one node, no probes, and 20 s for a handshake in place of 10 (4e84682) | **For its bug, yes; otherwise it asks less.** It makes more connections than a node has slots, and the bug kept a slot for as long as a connection was idle, so a handshake would still time out. But it no longer tries the other ports afterwards, and its limit is doubled with no reason given |
| `stranded_leader_is_replaced_in_time` waits 11 s in place of 12 (57fd515) | Stricter |
| `knownbug.Expect` excuses no data race or panic (2b9a1fd) | Stricter |
| The simulator's tally reads what remains of a kept log (f20bb57) | Yes. Damage there still fails the run |
| The helpers for cables, cut links, pauses of reads, seals and forks (638105e, 5d84969, f20bb57, 9828ed1) | Yes. They were split or extended for new tests, and the old ones have the same faults and limits |
| The tests of TLS 1.2, late nodes and unread gets (ceeebfe, bab62cc, e214c78) | They only add. The last is expected to fail whenever a valid client is not served, so it would not notice another cause of that |

## Terms of planners, and clocks
| Change | Why |
|---|---|
| The stand-in planners of `pauseAndResume`, in `control/heldcall_test.go`, know their term, as real ones do | Without it, nothing could tell a planner that has come back from one that never left. The steps and the check are the same. Where the planner stays, the term now does too, so that the new check does not hide a loss of the older one |
| The kept bug `expiry-never-ticks` is caught by `expiry_outlasts_lost_lulls`, in place of `expiry_outlasts_restarts` | Nodes now save their ranges' lulls, so the old script, which stays, passes without the ten-minute entry. The new one is the same, but loses that file at each crash |
| `Witnesses.Hear` takes the time, and its test passes `clock.Now()` | The simulator calls it too. It used to read that clock itself |

An independent check found all three **as strict.** The first test of held-up commands fails if repeats are not remembered, and the second if terms are not checked. `expiry_outlasts_lost_lulls` has the old script's times and answers,
and fails without the ten-minute entry. The test of `Hear` has the same readings and checks.

## Tests that could skip, or had been eased
| Change | Why |
|---|---|
| `TestABadPageOfAnEarlierJournalCostsOneNodeNoKey` prepares another node if its table has been compacted away | [It failed before it had harmed anything](../bugs/flaky-tests.md#a-table-that-a-compaction-had-taken). The harm and the checks are the same |
| `TestAScanByALongPrefixDoesNotWaitForAnotherRange` moves its two ranges into place | It skipped if the planner had placed none as it needed |
| `TestForgetfulVoterWhoseLastBatchRotsDoesNotPanic` restarts B while that leads | It skipped in that case |
| `TestAClientCannotKeepTheTurnsForHandshakes` has its three nodes, its probes and its 10 s back | 4e84682 had eased it |
| `TestOneBitOfAStoppedNodesManifestOrJournalCostsNoKey` looks for "again" in the manifest, and not for "batches" | It flips a bit of the first key of the journal's table, which is now that of the mirror |
| The tests of forks give the restored directory a new seal, in place of removing it | They stand for a copy of blocks, which keeps its seal. A copy without one is [now noticed](../bugs/copy-from-the-first-version-votes.md), so no fork arose |

An independent check of the last two rows (6424f26d) found both as strict. The flip still fails its test unless the text is there and the node reports the damage. The new seal is what a copy of blocks would have, and the tests
still demand the same outcomes. The first test passed four runs of four, as did one of the second kind, and two more of that kind passed two of two.

An independent check found **none of them weaker.** It did not repeat them without their fixes.

- The journal's test was wrong, since it could fail before its fault. It prepares again only before the harm, and fails if ten nodes lack the table, so no bad outcome is tried again.
- The next two are stricter, since they no longer skip. Their faults, limits and checks are the same. The scan's sound range now always loses a replica, which was left to chance.
- The test of handshakes is as it was before 4e84682, with two more connections.
- The last two had lost their faults to changes of format. The flipped bit is again in the first key of the journal's table, and the restored directory again passes for the original. Their checks are the same.

## Old values that are too long, and django-redis
| Change | Why it is as strict |
|---|---|
| The fake backend of `resp` honours `Options.Room`, and asks for room as a chain does | It follows the new protocol. The tests' loads and limits are the same |
| The simulator's pipelines set `Room` on writes that return the old value, and sometimes have no room | Stricter. Such a write may no longer lose its value, and must return the one that it met. `TooLong` counts as no effect only if it changed no data. Other clients send these writes as before |
| The kept bug `link-applies-across-a-gap` | Its line changed. It plants the same mistake |
| `TestTheIncrementOfDjangoRedisIsServed` has a cluster that has finished its upgrade | The fake's was at 0.1.0, which has no increment of only an existing key, and where the library's fallback is refused too. The test asks for the same reply, and more |

An independent check found these as strict. But `TestGetDelDestroysNoLongValueAfterShortOnes` passed with a port that set no `Room`, since that then holds any value. `TestEachWriteThatDestroysAValueLimitsItsLength` closes that gap.

## A stricter TestCopies

| Change | Is it as strict? |
|---|---|
| `TestCopies` required no answer of any range while faults were in force. It now requires one within 5 s as `TestSeeds` does, unless the range has no majority without its replicas in doubt, and also a voter that is unsound or cut off, or a rotten entry that no one else has | Stricter |
| Its operator vouched for every copy once any node was destroyed, or any entry had been lost for a minute. It now does so only for a node with a replica in doubt whose own range has a destroyed voter, or has for a minute had such an entry | Stricter |
| The operator also vouches for a copy of a range's only voter | That is new, and [the price of a fix](../bugs/copy-of-a-lone-node-serves.md). Such a range must then answer in time |

## Parties in the queue for credit
| Change | Why it is as strict |
|---|---|
| `TestUnreadRedisGetsFailNoSmallCommand` is marked with `flood-from-a-shared-host` | Its own bug is fixed, but the node still closed a new connection in one run of ten. It excuses the same symptoms as before |
| `TestEachCallLeavesTheGateOnce` gives its calls parties | It has the same steps and checks, which now cover both queues |

An independent check found both as strict as before. But the first still excuses the symptom of the bug that was fixed, so only unit tests would notice that coming back.

## The parity of the log
| Change | Why |
|---|---|
| These cut `MARK` to its first 32 bytes before their damage, and are otherwise as they were: `TestAnUnreadableRecordIsDamage`, `TestEachByteRotsInTurn`, `TestDamageIsNeverTakenForATornTail`, the tests of mended bits and of a log's remains, the tests of lost entries in `raftlog/damage_test.go`, `TestRecoverReplaysWhatIsLeftOfADamagedLog`, `TestRecoverEndsTheWaitOfALoneReplicaThatHasLostAnEntry`, `TestARottenEntryCostsNoStore`, `TestTheScrubHealsALogBeforeTheNextStart`, `rotK` of the forgetful voters, and the simulator's rot of a log in any cluster of several nodes | [The log's parity](../bugs/bad-log-record-costs-the-store.md) now repairs that damage. Some required that it cost the log, and the others would have passed without what they test. `raftlog/parity_test.go` has the like with a parity |
| `memfs` keeps no history for a sector that a write leaves as it was | A crash has the same outcomes. The larger `MARK` had slowed the simulator by a sixth |

## Five seconds on slow disks too
| Change | Why it is as strict |
|---|---|
| The simulator gave 10 s to a range that needs a disk slower than 250 ms. It gives 5 s again, and counts a miss as [the open bug](../bugs/late-voter-needs-over-five-seconds.md) only if that range held an election and answers a second request within 5 s | Stricter: a miss without an election now fails, and the others are counted by name |
| A commit that another replica than the leader is the first to find must be on a majority of both sets of a joint configuration | Stricter. The sets from the end of the turn used to do as well |
| The kept bugs `ignored-leader-stays` and `overload-deposes-leader` follow changed lines | They make the same mistakes, and the same scripts catch them |

## Verdicts on the tests of copies
An independent check, by reading, of [the stricter `TestCopies`](#a-stricter-testcopies) and of what changed with it.

| Change | Verdict |
|---|---|
| `TestCopies` requires answers during faults, and vouches more rarely | Stricter. To vouch for a copy of an only voter is the one thing that it newly excuses, and the documents ask that of the operator. It still runs only sound copies, so it could not have found [an old one that votes](../bugs/lone-copy-votes-for-a-stranger.md) |
| `checkAvailable` asks `waitsOnCopy` | As strict: that is false outside `TestCopies` |
| Four tests lost their mark of a known bug | As strict: nothing else in them changed |
| The simulator's `remains` opens a kept log with `OpenRemains` | As strict: it still fails on any damage |
| In `TestEntriesThatMayHaveBeenConfirmedAreNotOverwritten`, the leader that has all entries answers the replica's question first | As strict: it asks the same outcome. The case had a guarded log follow a leader that it had not compared, which is [a bug](../bugs/fork-outlasts-its-evidence.md) |
| The kept bug `expiry-transfer-loses-time` is caught by a copy of its script in which no `KindLull` arrives | As strict: the first script still runs. A voter's lull now [makes up for that bug](../bugs/keys-lose-time-that-was-measured.md) |

## An independent check of the parity and the mirror
| Change | Verdict |
|---|---|
| Tests and the simulator drop the parity before their damage | Right, and each is as strict as it was: a log has no usable parity after 0.1.0 or a torn write of `MARK`, and must then do what they require. But no random run rebuilt a page any more, and nothing damaged a whole file beside a parity. `TestRandomWorkSurvivesABadPageAfterEachPowerCut`, `TestWideDamageIsNeverRebuiltWrongly` and the simulator's `TestBadPages` now do. The other seeds are as they were |
| `memfs` keeps no history for a sector that a write leaves as it was | As strict. A crash can leave the same contents |
| `TestAnArchiveHasAReplicaWhoseRecordsAreDamaged` only lost its mark | It proved nothing: it spoiled the mirror's block, and passed with the mirror unused. The checker has changed it to spoil each table that has the record, and to compare the record too. It fails again with the mirror unused |

## An independent check of the changes to elections
| Change | Verdict |
|---|---|
| A range on slow disks has 5 s, and then a second request has 5 s | Stricter. The whole is still at most 10 s, for the same ranges as before, and a miss without an election now fails |
| The ledger allows an inferred commit only by a joint configuration's sets | Stricter, and needed: the sets from the end of the turn would have let the new voters alone commit. No script showed that, though: all passed with the follower's test of both majorities taken out. `new_voter_alone_ends_no_move` and the kept bug `new-voters-alone-end-a-move` now do |
| The simulated network loses a message to a machine that is still joining, where it used to panic | Right, since a real network would, and no check changed. But it also lost a message to any higher ID, which only a bug could send. The checker has narrowed it to the one machine that can be joining |
| Five scripts lost their mark of a known bug | As strict: nothing else in them changed. Each fails with its fix undone |

## A range that comes back unseen by a probe
`chaos` said that `status` was healthy while a range was silent, with seeds 14954 and 187990, just after `all-appends-lost` had ended. In the second, other clients' writes to those ranges were confirmed from 23.5 s, the status came at 24.1 s,
and each probe's one open attempt failed only then. The check took a range for silent until that attempt ended, so it was wrong.
A first mend looked only at that attempt, and the same seed failed again: the ranges served from 23.1 s, and the next fault began at 23.4 s, before some probes had asked again.
A status is now excused only if the range confirmed a write that was sent at most 10 s before it. Such a range has not been silent for 10 s. A probe that goes unanswered while others are served is still for the check of availability.

## Filling a cluster on a busy machine
`TestNoClientExhaustsANode` failed under the race detector, at a load average of over 150, before its siege had begun: one of the 256 callers that store its rows was refused as overload, as the promise allows.
`besiege` now sends such a call again. Any other error still fails it, and the sieges and their checks are unchanged.

## Scripts in doubt
| Change | Why it is as strict |
|---|---|
| `TestAFailedIncrementOfDjangoRedisIsNoOrdinaryError` wants `UNKNOWN` without a type, in place of `-LOADING UNKNOWN` | It asked for [the reply that made libraries resend](../bugs/script-in-doubt-counts-twice.md). It still requires one exact beginning, which is no ordinary error. An independent check agrees |

An independent check, by reading, of the earlier changes near it:

| Change | Verdict |
|---|---|
| `TestTheIncrementOfDjangoRedisIsServed` has a cluster that has finished its upgrade | As strict: it asks for the same reply, and more |
| `TestUnreadRedisGetsFailNoSmallCommand` is marked with `flood-from-a-shared-host` | As strict as it was. But its mark still excuses the symptom of the bug that was fixed, so only the two unit tests guard that fix |

## A second check of the mirror's test
| Change | Verdict |
|---|---|
| `TestAnArchiveHasAReplicaWhoseRecordsAreDamaged` spoils each table that has the record, and compares the record | An independent check finds it stricter: the table that it used to spoil is among those. It failed 3 runs of 3 with the mirror unused, and passed 40 of 40 with it. It lists the files of a closed store and harms a fork each time, so no compaction can change them |
| That checker has `tools/blockfault` look up btrfs's addresses in the chunk tree. Other file systems are as they were | Checked [below](#an-independent-check-of-the-rest-from-f6d15ec-to-330e1e9). Before, 15 of 19 sectors were not those of the file. Now 16 of 16 held the file's bytes |

## An independent check of the excuse for a joining machine
| Change | Verdict |
|---|---|
| The simulated network loses a message only to the next ID, and not to any higher one | Stricter, and right. One machine joins at a time, and the simulator already requires that it get that ID. A message to any other panics again. CI's seeds of `TestSeeds` and `TestDisasters` pass |
| The ledger allows an inferred commit by any joint configuration since the replica's own | Too loose: a follower that was a move behind could commit by the old sets, and nothing failed with its test of `Applied` taken out. The checker has narrowed it to the latest joint configuration, which only takes an excuse away. The kept bug `earlier-move-ends-a-later` is caught with that, and was not before |

## An independent check of the rest, from f6d15ec to 330e1e9
It read the changed and removed lines of tests and promises that had no verdict above. There is no new skip, and `tools/check` and `.ci` are unchanged.

| Change | Verdict |
|---|---|
| `chaos` excuses a healthy status if the range confirmed a write in the 10 s before it (a74450d, 2f7cb1d) | **Looser, and rightly.** The promise counts from when a range ceases to commit, and the old check took one probe's silence for that. The window is the promise's own, and the write must have been sent and confirmed within it. What goes is a range that serves others but not the probe, or only once in 10 s: the check of availability has that, where there is a majority. The kept bug `call-every-range-healthy` is still caught, in one run of one. The two failing seeds were not repeated, and `trace.wrote` has no unit test |
| `besiege` sends a call again that was refused as overload (35c20b2) | **The old test was wrong, but the new one was looser than it need be.** A refusal of 256 callers is allowed, and the sieges are the same. But `ErrOverloaded` can come with `ErrUnknown`, by `call.attemptAt`, and such a write was sent again too. The checker has narrowed it to `ErrNotApplied` |
| `TestAFailedIncrementOfDjangoRedisIsNoOrdinaryError` wants a bare `UNKNOWN` (330e1e9) | As strict. The old reply made go-redis resend, which `TestAScriptInDoubtIsNotSentAgain` now forbids |
| `TestAKeyAgesWhileOnlyItsProcessIsDown`, `dead_process_makes_no_key_late` and the stamp's unit test were deleted (62f1e84) | They were added after f6d15ec, and went with their fix, so nothing is weaker than it was then. They were not wrong. [The bug](../bugs/keys-do-not-age-while-down.md) has an expected failure for a power cut, but none for a process that dies alone, which is the half that can be fixed |
| A simulated node that is dead registers only once a heartbeat reaches it (28e9b18) | As strict: `Agent.register` has the same condition, and both ask `Store.Hail`. The script guards only the simulator's copy of it |
| Tests and scripts that only lost their mark of a known bug | Stricter |
| `forward-restarts-age` follows a changed line; `StartFor` replaces `Start`; a test's authority has a lifetime; a skip has a longer text | As strict |
| `tools/blockfault` looks up btrfs's addresses in the chunk tree (6f6fb99, just after) | As strict, by reading: other file systems get the same sector, and an address that no chunk holds is a panic |
| The engine's invariants cover the mirror, `link-too-long` must be reached, and django-redis increments from eight threads | Stricter |

The frozen list of promises is unchanged. Four rewordings of `docs/guarantees.md` **fall short of it,** and the first three promise less than they did. A rewording is no fix:

| Promise | Verdict |
|---|---|
| Only a command that the node reads as part of one pipeline cannot pass a failed write | Weaker than D5 for `UNKNOWN`. It was a known issue before, and [is still open](../bugs/late-command-passes-a-refusal.md), with its expected failure |
| A copied directory counts toward a majority only once the other voters have answered or the operator has vouched, and can wait for a voter of 0.1.0 | Weaker than D10. For an only voter it is new, and [the recorded cost](../bugs/copy-of-a-lone-node-serves.md) of a fix for stale reads. The waits with all nodes up are known issues, with expected failures |
| A frozen clock is noticed "unless those fail it too" | Weaker in words, while more is noticed than before. It is [a known issue](../bugs/stopped-clock-breaks-a-lease.md), with expected failures |
| A node whose heartbeats take over about 2 s counts as down | The exception is narrower than it was, but still short of D10. The README's known issues do not name what remains, and the mark of its test went with the part that was fixed |

The other rewordings promise more, or remove exceptions whose tests lost their marks.

## An independent check of the last three changes
| Change | Verdict |
|---|---|
| `tools/blockfault` looks up btrfs's addresses in the chunk tree | Stricter: the fault now falls on the file, and no check or other file system has changed. This was judged by reading, and the request and each offset agree with the kernel's headers. It takes the first stripe, which is right for the one device that the tool formats. An address in no chunk, as for a small file that btrfs keeps inline, now stops the tool, where it used to harm some other sector |
| `TestAFailedIncrementOfDjangoRedisIsNoOrdinaryError` wants `UNKNOWN the command may` | As strict. It still wants one exact beginning, which neither an ordinary error nor the old reply has, and its other two cases are unchanged. It fails with either of those put back |
| The ledger judges an inferred commit by the latest joint configuration | Stricter. `since` can only rise, and only for an inferred commit, so whatever passes now passed before. A leader's commits are judged as they were |

## An independent check of the openings and the told lulls
| Change | Verdict |
|---|---|
| In `TestEntriesThatMayHaveBeenConfirmedAreNotOverwritten`, the leader that has all entries answers first | As strict: the removal still stops the store unless the guard has ended. `TestAGuardedLogDoesNotFollowALeaderThatCannotCompare` has the case with no answer, and fails with that fix undone |
| The kept bug `expiry-transfer-loses-time` has a script without `KindLull` | As strict: the script differs only in that. It and the twelve other kept bugs of expiry are still caught |
| Two tests lost their mark of a known bug | As strict: nothing else in them changed. Each fails with its fix undone |

The checker made two changes of its own.
- The tests of [the stamp](../bugs/keys-do-not-age-while-down.md) went with it. `outage_makes_no_key_late` shows what is open.
- The proxies of `tools/check` look for one connection's dialer at a time, and for none that has closed its socket. On three cores, `expiry` with seed 71 stalled three times after all nodes had restarted: 10,000 searches of `/proc` held up
  every new connection for minutes, while the nodes were nearly idle. With the change, the same program and seed passed. No limit, workload or check has changed.

Another independent check read that change to the proxies (5747f97), and found it as strict. A connection with no inode matched no node before either, so the same links are cut. New connections do now wait for each other's searches.
The whole check at `330e1e9` ran without it, and `expiry` passed.

The condition by which `besiege` sends a call again was narrowed to `ErrNotApplied` in 0e14403. Someone else read that line, and found it stricter.

## A longer handshake
For [this fix](../bugs/boots-are-told-too-late.md).

- The check in `wire` that no prefix of an encoding is accepted now allows a prefix that is itself a sample. `Hello` and `Welcome` have gained fields at their end, and must still be read without them. Each has a second sample for that, so exactly one prefix of each is allowed, and its round trip is checked. No other type has such a prefix.
- `TestAWitnessLearnsTheBootsThatAHandshakeLeavesOut` gives the whole history to `vouch`, since notes no longer carry it. It asks the same outcome.

## A recovery from an old copy
| Change | Why |
|---|---|
| In `tools/check`, a rebuilt span of which no running survivor had a replica is judged by who had one, whichever node its copy came from. If the node that was behind had one, it keeps what that node had. If all were lost, any write before the loss is excused, but no value may appear that was never written | The old rule [demanded writes that no survivor had](../bugs/recovery-from-an-old-copy-passes-for-a-loss.md), which D39 does not promise. It passed when the same span was emptied. A span with any replica on a running survivor, even one that is moving, and a span that is rebuilt from the node that was behind, are judged as before. No limit, workload or seed has changed |

An independent check found the old rule wrong, since D39 covers only writes that a survivor has. But the new one was **not as strict**, in two ways, and has been replaced:

| Too loose | Now |
|---|---|
| All replicas of a span that `recover` fills from a lost disk were lost too, so any write to it was excused. The old rule excused one second | Only a copy on a node that survived may be old. Any other is judged by the old rule. A program that ignores the late disk's log fails, and the real one passes |
| `recover-old-copy` would have passed with a copy that held nothing | The part must have all that was confirmed before its split |

A second independent check, which wrote neither rule, finds the replacement **stricter, and sound**. For no key does it excuse more than the rule before. It demands nothing beyond D39: a lost disk had a replica of each span whose replicas were all lost,
and the time of the split is taken before that is asked for, so the part is born with all that was confirmed by then. `TestOnlyWritesThatNoSurvivorHadAreExcused` fails with either half undone, and `recover-old-copy` passed in one run.

## Lost large packets
The script `mute_node_with_the_longer_log` dropped all of a node's appends, as a stand-in for a network that loses large packets. No such network drops an append that comes in small ones, so the script could not show
[that fix](../bugs/mute-node-keeps-the-longer-log.md). It now drops them unless the node has turned to small packets, and drops those of every range and its trials, where it dropped one range's. Its steps, its limit and its answer are the same, and it fails with the fix undone.
`net-large-needed` of `tools/check` has the real fault.

An independent tester finds the change sound. The script no longer asks for a write through a leader none of whose appends can pass, which nothing could give, and still fails if the node never turns to small packets.
It takes that turn on the store's word, so the sockets rest on `TestANarrowLinkPassesWhereLargePacketsAreLost`, which fails without them. The kept patch `probes-overload-a-peer` only follows a new name.
The line that left docs/guarantees.md was still true of [a single link](../bugs/one-link-loses-large-packets.md), which is mended.

## Comparing without a suspect
`TestLogsAreComparedWhereTheyJoin` and `TestLogsAreComparedBesideANodeThatCannotBeJudged` demanded that a replica without a suspect asks its leader nothing, which was [the bug](../bugs/fork-needs-a-suspect.md).
They still demand that it follows at once. They now forget that first question, so they still demand a new one when the suspect is found.

An independent tester finds both **as strict as before**, but for the silence that was the bug. Each fails if the new question is not asked. The README's two known issues claim no more than the code does.
`TestAGlanceDoesNotSatisfyAGuardedLog` passed even if a glance did satisfy the log, since its append began past the junction and so raised a new question. It now sends one at the junction first, and fails then.

## A salvage on a full disk
`TestASalvageOnAFullDiskEnds` demanded the opposite of `TestASalvageWithoutRoomChangesNothing` from the same call. It now tells the salvage that other nodes have the data, as its bug's entry foresaw.
It also checks that this changes nothing while there is room, that the store opens, and that the original is kept whole. The other test is unchanged.

**Verdict of an independent tester.** The new test was as strict, and failed without the fix. But [the fix was undone](../bugs/salvage-waits-for-room.md), so the test is again as it was, and expected to fail.
`TestANodeWithoutRoomForItsSalvageStartsIfOthersHaveItsData` went with the code that it tested.

The same tester judged two more. `TestABadBlockSparesTheReplicaThatEndsBeforeIt` only lost its mark of a known bug, and the guarantees now own up to a narrower case than before.
`full_follower_of_a_range_that_shrank_a_little` lost its mark and gained a step, and so was stricter. [That fix was undone too](../bugs/full-follower-stays-full.md), and the script is again as it was.

## A late answer after a disaster
The tally of `TestDisasters` [took a late answer for a late write](../bugs/late-answer-passes-for-a-late-write.md). It now judges a write that a working range had committed before its key split off as it judges one that was answered at once.
No seed, limit or workload has changed. `TestALateAnswerIsNoLateWrite` shows that it still fails if a copy had the write, if the span is not listed, or if a later write is lost.

An independent tester finds that the check was wrong, and not the product. The write committed before the disaster and within its call, so its client sees what it would if a prompt answer had been slow on its way, and the old check excused that.
The excuse needs the write to have been committed, and its key to have left the answering range, when the survivors were examined. Such a write still meets both tests of any other: no copy can reach it, and its span is listed.
The new test fails if the excuse is always given, if it is never given, or if unanswered writes are again left out of what has survived.

## The longer handshake, `init` and the record of a restore, judged
An independent check read these, and had written none of them.

| Change | Verdict |
|---|---|
| The check in `wire` allows a prefix that is itself a sample | As strict as the format allows: 0.1.0's hello and welcome must be read, and every other prefix is still refused |
| `TestAWitnessLearnsTheBootsThatAHandshakeLeavesOut` and `TestANewBootCutsOffTheOneBefore` call the new `vouch` | As strict: they ask the same outcomes |
| `FuzzDecodeHistory` encodes all of a history again | As strict: the decoder now takes longer ones, and all must come back |
| `TestStatusShowsAnUnfinishedRestoreWithoutTheSystemRangesNodes` lost its mark of a known bug | Stricter. It fails with the fix undone |
| The README's bullet on forks that go unnoticed | It no longer needs an election in the same term, and adds peers that could not save a start. That owns up to cases which were there before, and no guarantee was weakened |
| The guide says that `init` needs no older node to be up | Such a node could not join before either, and `init` then failed after a minute |

The checker made one change of its own. `TestInitIsRefusedBesideAnOlderNode` passed without the check of versions, since the old node's answer to an unknown call has the same words. It now asks for more of the message, and fails without that check.

## A frozen node whose witnesses have restarted
An independent tester judged the changes for [that fix](../bugs/frozen-node-outlives-its-witnesses.md). None is less strict. `frozen_node_outlives_its_witnesses` lost only its mark as a known bug, and `forward-restarts-age.patch` changed only in its context.
The promise about stopped clocks in `docs/guarantees.md` excepts less than it did. The README's list of what is left [missed a case](../bugs/frozen-node-outlives-its-peers.md), which is now fixed.

## Clients' libraries and certificates
An independent tester judged face1b6e, c3479de5, 7a8d543f, ccd894ed, 9f45d7f9, 25e93e3d and 19e1efed. They only add tests, each of which but the one for an open bug fails with its fix undone, or guards clients that the fix must spare. None changes `docs/guarantees.md`.
That tester then changed one expectation: `TestOnlyARefusalThatGoRedisMustNotRetryIsUnusual` wants a bare `TRYAGAIN` where it wanted a tab, since [the reply changed](../bugs/go-redis-repeats-a-pipeline.md). Its sibling gained a case and a check.

## Verdicts by commit
An independent check, by reading each commit's changes to existing checks. Most had a verdict above, under a name and not a commit; it is given here too.

| Commit | Verdict | Earlier |
|---|---|---|
| 85e360f | Stricter: the excuse `truncatedAway` is gone | [Same](#a-repeated-recovery-has-no-excuse) |
| c2b84bc | Stricter: a new check, and leftovers count as having survived. Scripts get a range map, and must still end tidy. Two patches make the same mistakes | [Same](#a-repeated-recovery-has-no-excuse) |
| ec5f6df | As strict: `damage` has a new word, which no older script uses | [Same](#a-repeated-recovery-has-no-excuse) |
| 73079dd | As strict: `!c.copies` excused only its own new test, and has [since been narrowed](#a-stricter-testcopies) | [Same](#old-disks) |
| d4e9923 | Stricter: the last synced frame may rot too | [Same](#old-disks) |
| 9097bd4 | As strict: the same faults, seed and promises, with a second defence taken out | [Same](#old-disks) |
| 12b6b0a | Stricter in its checks. It retired a kept bug, whose rule has since been given a unit test | [Same](#elections-that-end-on-evidence) |
| 6841226 | **Looser than 12b6b0a,** with 10 s for very slow disks, though stricter than before that. It is [5 s again](#five-seconds-on-slow-disks-too), with an open bug's mark | [In part](#elections-that-end-on-evidence) |
| b25c4c4 | As strict: each `longOnFewCores` test still runs once, and the patch makes the same mistake | [Same](#elections-that-end-on-evidence) |
| 297fc8e | No test's limit, load or seed changed, but fewer `long` tests run at once. That eases a contention which no test specifies. The commit gives no reason | [Same](#elections-that-end-on-evidence) |
| edadedb | **Looser in one place, and restored:** `bench` passed over a metric's value that it could not parse, where that had been an error. The rest is as strict | [For the rest](#from-127170b-to-da89014) |
| 9ac8419 | As strict: the same deadlines. Only the new fault of failing reads lets a node exit. What `expectEven` had lost has been mended | [For evenness](#two-races-in-the-outside-checks-test-of-evenness) |
| 089bd4e | As strict: it adds scenarios and their set-up | None |
| c0fab6b | As strict: only downloads are tried again, and no test or analysis | None |
| 23eb8b5, 4a2076a, dfae246, 8deebc4 | They only add tests, each of which fails with its fix undone | None |

It also read every change to `docs/guarantees.md` from 127170b to 77254d2. Each promise that became weaker is a known issue in the README, but for these, which are costs of fixes:
a copied directory [waits for the other voters](../bugs/copied-directory-votes.md), and the clients of a crowded node [notice its silence later](../bugs/many-clients-collapse.md).
That a disk which reads nothing at all does not count as damaged is itself [a fix](../bugs/outage-gives-up-all-data.md).

## More tries to prepare an earlier journal
`TestABadPageOfAnEarlierJournalCostsOneNodeNoKey` needs a node whose last compaction has not ended before it stops. On a machine with a load of 70 about one in ten is, also at `8c3a1d7`, and ten tries failed 13 cases of 24 before they had harmed anything.
It now prepares up to 100. The fault and what is asserted are unchanged, and a case still harms only one node, once.

An independent tester finds it as strict. Only the preparation is repeated, before any harm is done; any error in it still fails at once, and so does running out of tries. A try cannot return an earlier try's table, which is gone.
It is still a matter of chance: at one in ten, about one run in 3,000 runs out of tries.

## A restore in doubt: an independent verdict
The fixes for [a revived restore](../bugs/recovery-revives-a-restore.md), [its lost parts](../bugs/restore-trusts-lost-parts.md), [the format's marker](../bugs/lost-format-marker-stops-a-node.md) and [a lack of descriptors](../bugs/shortage-ends-the-process.md) change no existing test or checker.

They do narrow one clause of D38, "a restore resumes": it does not once the system range has been rebuilt. That is needed. A survivor's files are the same whether the restore was cut short, or ended with only the lost nodes as witnesses and clients then wrote.
To resume in the second case breaks D38's other clause, and loses confirmed writes. A comparison with the backup would not tell the two apart, since a client's delete looks like a key not yet loaded.
The price is a new cluster, and no more loading than any other recovery costs. That the warning could never end was not needed, and [is mended](../bugs/doubt-about-a-restore-never-ends.md).

## `follower_over_session_budget` waits a second longer
A range that is short of memory [now keeps its sessions for 6 s](../bugs/short-retention-lacks-a-margin.md), where it kept them for 5. Both of the script's looks move by that second:
the sessions must still be there after 5 s (it was 4), and gone from every replica 3 s later, as before.

An independent verdict: it is as strict. Each look is as far from the time of keeping as it was, and the expected output is the same. The old script fails only because the followers forget a second later.
The new one also passes with 5 s, so it is `retry_just_before_forgetting` that holds the 6 s. No promise became weaker.

## A longer message from init, and a metric that cannot be parsed
An independent tester, who wrote neither change, judged these.

| Change | Verdict |
|---|---|
| 90ab861: `TestInitIsRefusedBesideAnOlderNode` asks for "and could not join" too | Stricter: the new text contains the old. With the check of versions taken out it fails, on an answer that the old text would have matched |
| f5fdbdd: `TestControlTrafficIsSharedOutByWindowAndNode` takes the error that `seriesOf` now returns | As strict or more: the same pages and expectations, and an error now fails it. No test gives `seriesOf` a bad value |

## The manifest's marker, `restore --dismiss` and inodes: an independent verdict
f266fd2 and 58a9e7b only add tests, and weaken no promise. e0f4047 keeps the three cases of `TestADiskWithoutInodesHasNoRoom` and adds a fourth, so it is as strict. Each new test fails with its fix undone.

## An argument in the test of inodes
`37f02f8` passes one more argument in `TestADiskWithoutInodesHasNoRoom`. **Verdict** of one who did not write that change, by reading: its cases and assertions are the same.

## The bare `TRYAGAIN`, two undos, and the rest since 8c3a1d7
An independent tester, who wrote none of these, read all changes to existing tests, to `tools/check`, to `internal/testing` and to the guarantees, from 8c3a1d7 to 8f94ea6. These had no verdict:

| Change | Verdict |
|---|---|
| f71e647: `TestOnlyARefusalThatGoRedisMustNotRetryIsUnusual` wants a bare word, and greets first | As strict: it wants the whole line, where it wanted a beginning. The greeting is the one that go-redis sends, and the other libraries must now be spared in spite of it |
| f71e647: `TestGoRedisDoesNotRepeatTheWritesBehindARefusal` | Stricter: its old cases and checks are kept. It fails with either half of the fix undone |
| 20bf92f and 9428bb1, which undo two fixes | Exact: in code, tests, `docs/` and the changelog, each takes back just the lines of its fix. Both marked tests are as at 8c3a1d7. The README and the journal add what was tried, and one more script is expected to fail |
| f2b638f: `markAsTheFirstVersion`; 8aa5d25: an unused value | As strict: two lines moved into a function, and the same call is made |
| 2f7f1d5: `TestTwoWitnessesFindAForkAfterManyUnseenBoots`, `FuzzOpening` and the calls of `dial` | As strict: they follow merged decoders and new arguments, and ask the same outcomes |
| 8310cb6: `recoverWithout` returns its report; 7b6efe6: a field in place of its accessor | As strict: no check changed |
| 8f94ea6: `TestALackOfDescriptorsDoesNotEndTheProcess` | Stricter: one more error |
| 1f0d342 and 8a86fe7: `loseLargePackets` skips where a socket cannot be filtered | The only new skip. It is in new tests, as in `TestBlackHoledLinkIsReplaced`, and they ran and passed |

`tools/check/promises.md` is unchanged. The guarantees have two new exceptions, [a retry at a restarted follower](../bugs/retry-waits-at-a-restarted-follower.md) and [a jammed link](../bugs/jammed-link-times-out-twice.md).
Each is a known issue in the README, with a test that is expected to fail, and so are the reworded cases of a stopped clock. What is left of [a neighbour's bad block](../bugs/neighbours-block-costs-a-replica.md) is narrower than before, but has neither.

## Chaos reads a refusal by its first word
`chaos` sends pipelines through go-redis, and took only `TRYAGAIN` with a space behind it for a refusal. Such pipelines now get [the bare word](../bugs/go-redis-repeats-a-pipeline.md), so `TestAShortRunKeepsEveryPromise` failed on 135 replies.
The space is what makes go-redis apply writes twice. So the check now compares the first word, as `tools/check` and `bench` do. Such a write must still not have applied, and any other word still fails.

**Verdict** on 3f16d03 of an independent tester, who did not write it, by reading: the change may stand, with two reservations.
The check was wrong for pipelines once the fix was in. No reply can pass it and also keep go-redis from applying writes twice, and the promise (D2) names only the word.
Limits, timing, workload and seeds are the same. A bare refusal is now held to "never applied", where it was recorded as unknown, and exactly one more reply is accepted.
- The failure was no false alarm. The specified form is `-TRYAGAIN ...`, and the bare word departs from its letter. That is a change of protocol, which the bug's file records as a cost.
- About the reply's form, `chaos` alone is not quite as strict: it accepts the bare word for single commands and reads too, which must still get the space.
  `TestOnlyARefusalThatGoRedisMustNotRetryIsUnusual` asks for the space there, but not under load.

For that second reservation the change was then narrowed: the old rule is back, and the bare word passes only for a command that has another behind it in its pipeline.

**Verdicts** of an independent tester, who wrote neither change:
- 2e23b019, by reading, is as strict as the intended behaviour allows. Against 8c3a1d76 it accepts one more reply, the exact bare word, and holds it to "never applied". Every batch ends in a write, so "not last" means "has a write behind it". It cannot demand the bare word, since a first command may arrive alone.
- 4c38f587 is stricter: it adds one append and keeps the assertion. With `heardSum` altered to take a glance for agreement, `TestAGlanceDoesNotSatisfyAGuardedLog` fails, where its old form passed. It passes on the real code.

## A dead successor, a node without a list, and witnesses: an independent verdict
3bc1b05 adds a case to `TestADrainDoesNotVouchForAMachineThatHasJoinedAgain`, and 153cc3a adds an address to the fake of the census's tests, which the old tests leave empty. Both are as strict.
In `witness_test.go`, 638105e asks for `Awaited` and `Vouched` where it asked for true and false, which is as strict or more. Its test that was expected to fail now accepts `Unvouched`, and `TestARetryWithoutAWitnessIsOfAnyAge` fails if the router ignores that.
## What a learner had
`tools/check` required a rebuilt span to have all but the last second if its copy was on a node that had been running. [That is wrong for the target of a move](../bugs/rebuilt-span-lacked-two-seconds.md), which may never have been sent those writes.
If no running survivor had another replica, such a span must now have all that was confirmed before the last probe on the target's disk, and all that the survivor which was behind had. If no probe is found there, the old rule holds.
So that probes can be found, their value in `recover` and `recover-in-upgrade` is `once:KEY;` where it was `once`. The search runs beside the scenario. Limits, timing and seeds are the same.

An independent tester judged it right, and as strict wherever the old rule was true. In `recover-learner` the target lacked the last 3.0 s, which the old rule would have called lost. The new one applies only without another running survivor's replica, and each write that
was confirmed before a probe was sent precedes it in the log. The search is by bytes, so it does not rely on what `recover` says. Two reservations: the bound comes from the node's own disk, so a target that failed to store what it was sent is no longer caught here.
And if a range's probes have moved on to another range by a split, the last that is found is old, and excuses more. No faulty program was run against the new rule.

## How long a removal waits
03a09f3 made that wait 1.5 s where it was 1 s, and let `TestARemovalDoesNotWaitLongForAnAnswer` run 2 s where it ran 1.25 s. That left twice the slack. An independent tester has made it the wait and one tick again, and it passes.
The same commit makes `TestARemovalShowsAForkWithoutASuspect` lose the first question, which is stricter.
A second tester judged the change to 1.75 s stricter than the 2 s before it, and as strict as the first form. The clock is simulated, and it passed 30 runs. With a wait of 1.8 s the test fails, and with 1.75 s it passes, which is the one tick.

## Other clients' scans are sent as arrays
`TestOtherClientsKeepTheirConnectionsAfterAFailedScan` sent plain lines. Those are now [never taken for phpredis](../bugs/phpredis-scan-shifts-replies.md), so it would have passed for that reason alone. It sends the same commands as arrays, wants the same replies, and has one more case.

An independent tester judged that as strict: each old case is kept, and now reaches the rule that it tests.

## The write in doubt must have reached the silent range
`TestAWriteBehindADoubtIsRefusedWhileTheRangeIsSilent` failed now and then under the race detector, with a counter of 3 for 2. Its first write, which ends as unknown, could still be on its way when the range came back, and then rightly applied.
The test now waits until the silent range holds that write. Its assertions are the same.

**Verdict** of an independent tester, who did not write it: it is as strict. It only waits for the state that the test always meant, and passed 15 runs under the race detector. `TestTheReadThatEndsADoubtGivesAWriteNoMoreTime` moved into a function, with the same checks.

## An idle router is evicted by full nodes
`TestAnIdleRouterThatKeepsLosingItsConnectionComesBackMoreSlowly` and `TestAnIdleRouterFollowsTheClusterAfterCrashes` closed connections in the same way, and wanted opposite things, so no system could pass both.
Only a full node evicts, so the first now [fills its nodes](../bugs/idle-client-misses-new-nodes.md). Its limits and its assertion are the same.

**Verdict** of an independent tester, who did not write it: it is as strict for the bug that it guards, which needs a full node. It fails if the router always takes a node to have room, and if a node that is just full says that it has. The other test only lost its mark, and fails without the fix.

## A slow job learns from the status that a range is down
`TestASlowJobGivesUpOnARangeWithoutALeader` gave the job only refusals, 20 s apart. A redirect to a new leader has the same words, and `TestATaskThatWaitsForItsTurnIsNotFailingMeanwhile` forbids giving up on those.
It now also gives the job [the cluster's list of ranges that are down](../bugs/slow-backup-is-slow-to-give-up.md). The gaps and the limit of two minutes are the same. It also forbids giving up early, on a range that came back, or on one that is not needed.

**Verdict** of an independent tester, who did not write it: the old form asked what no job could tell from its input, and the new one has the same limit and three more checks. It fails if the list is ignored. One reservation: it hands the list over itself, so it does not show that a job fetches it, or that a restore uses it. Real nodes showed both.

## A scan of phpredis within `MULTI` ends its connection at `DISCARD`
One case of `TestOtherClientsKeepTheirConnectionsAfterAFailedScan` wanted the connection kept after `MULTI`, `SCAN 0` and `DISCARD`, sent one at a time. phpredis sends just that, and [then returned other keys' values](../bugs/phpredis-shifts-after-select.md).
Four cases of clients that can be told from it take its place. `TestPhpredisGetsNoShiftedReplyOnceItsCommandsAreServedAgain` wants the connection kept, and its writes refused, up to the `DISCARD`.
An independent tester judged the old case wrong, and the new ones as strict. They failed when the node ended the connection of a pipelined scan, of a named library or of a client that sent no such scan, and when it ended it at the scan itself.
## With stamps
These came with [stamps](../decisions/stamps.md).
- `TestAPusherWaitsUntilItsCommandIsSent` also accepts that the command has asked for its range's clock. The wait is for credit, which that question takes and hands on. To wait for its answer would let a range without a leader hold up a whole pipeline.
- The simulator's checks that a deposed or removed replica serves nothing leave out that question, which is new, and reads no key. Three kept bugs have new context, and make the same mistakes.
- Most of the seeds' clients now stamp their writes. `TestScripts` runs as before, without stamps.

An independent tester judged them as strict as before. The first still fails if the pusher is let go during the dial, the checks leave out no request that they saw before, and the three kept bugs are still caught. Writes without stamps have fewer of the seeds than they had.

An independent tester judged the first two as strict. The pusher's test still fails if the caller is let go while its node is dialed. The exemption covers no older request, and the seeds catch each of the three kept bugs.
The third is weaker for writes without stamps, which old clients and unfinished upgrades still make: with `forward-restarts-age` put back, 6 of 1,500 seeds fail, against 27 if no client stamps. No seed is wholly without stamps. The scripts are as strict as before.
So `TestUnstamped` now plays the same seeds with no stamp at all, and `.ci/run` runs as many of them as it did before stamps.
Another independent tester judged that as strict as `TestSeeds` was before stamps. With `forward-restarts-age` put back, 27 of 1,500 seeds fail, against 31 then, and 25 are the same seeds.
Some runs take another course, as expected now that a chain that gives up on a read draws a new session. Without the bug 1,600 seeds pass. One reservation: `TestDisasters` still has no seed wholly without stamps.

## Long bounds are mended, and the bounds' test has a second filter
`TestABadBlockSparesANeighbourWithALongBound` [is no longer expected to fail](../bugs/bad-block-without-bounds.md), and `TestBlockBoundsHideNoKey` writes both properties.
An independent tester judged both as strict as before. The first keeps its case and adds five. The second draws the same keys and scans as before, and then others. It failed with each of three mistakes that were put into the filters.
The test of an old table is unchanged in effect, and still expected to fail.
## A jammed link's peer is heard
`TestOneTimeoutNarrowsALinkBothWays` has nodes that send no heartbeats, and a node [tells of a timeout](../bugs/jammed-link-times-out-twice.md) only if those arrive. One new line notes their arrival. Its faults and assertions are the same, and it still fails without the fix.
The samples of `FuzzHello` and `FuzzWelcome` have one more each, with the new field set.
An independent tester judged both as strict as before. Every earlier sample is kept, and the test failed with its old message when no node told of a jam.

**Verdict** of an independent tester, who did not write it: it is as strict for the bug, in which heartbeats do arrive. It fails if the timeout is not noted, and if the handshake's news is ignored. Every earlier sample is kept.
One reservation: without the new line it still fails, and the line sets the field itself, so the test does not show that a heartbeat does.

## A node whose replica waits for a copy sends vitals
A node without vitals [now counts as damaged](../bugs/drain-is-judged-before-vitals.md), so the first case of `TestADamagedNodeIsNotCalledEmptyWhileARangeIsDown` would have passed for that reason alone. It sends empty vitals, and a new case sends none.
An independent tester judged it as strict as before. With each of the three conditions taken out in turn, its own case failed, and no other.
No test of the package failed if garbage was ignored, or if no node ever counted as having sent vitals. `TestASoundNodeIsCalledEmptyOnceItsGarbageIsGone` now does.
## `DBSIZE` counts very many ranges
`TestDBSizeCountsASmallDatabaseInVeryManyRanges` [is no longer expected to fail](../bugs/dbsize-estimates-a-slow-count.md), and the fake cluster has stretches.
An independent tester judged it as strict as before. Its keys, delay, budget and assertion are the same, and it fails without the fix. No unit test of that change calls the real `StretchEnd`; real nodes showed that it works.

## The test of a starved light client runs in CI
`.ci/run` left out `TestLargeWritersLeaveEveryRangeToALightClient`. It is now `heavy`, with the same load, timing and limit of 5 s, and uses the new `knownbug.ExpectOnAnyMachine`.
In `.ci/run` a panic, a data race or a node that ends by itself fails it. Any other failure, such as a cluster that does not start or get even, or a run of over two minutes, is listed as `FAILED IN ANOTHER WAY`, and fails nothing.
That excuses more than `Expect` does, and could hide a real fault in setting up. `TestAnOverloadOfLargeValuesCausesNoCollapse` sets up the same cluster, with fewer clients, and excuses nothing. Run by hand, the test is as strict as before.
`TestOnAnyMachineOnlyACrashFailsTheBuild` checks each outcome. It was run on four cores, also beside 24 busy loops, but not on 32.

**Verdict** of an independent check, on a09a35f2: no test is less strict. `Expect` was only cut into functions, and judges as before. The one test that uses the new helper did not run in CI at all, and keeps its load and its limit.
No cause was found for it to fail CI now and then, other than a real crash, or a node that ends as it starts, which fails any end-to-end test. With CI's variable set, on four cores of a busy machine, it failed as expected in four runs of four, in 21 to 25 s and about 1.3 GB. It was not run on 32 cores.
The helper's own tests passed 40 runs, and 3 under the race detector. Their only short limit is on a child that sleeps for a minute, so a slow machine gives the same outcome.
Reservations, by reading: at the limit of two minutes the test is killed before it looks at its nodes, so a crash followed by such a hang is excused, and its directories stay. A node that gets SIGKILL once it runs, as for lack of memory, does not count as crashed, here or in other tests.
And the test can stop showing its bug with only a line in CI's list to say so. Keep the helper to this test.

## A restarted node is told of a jam
`TestANodeThatRestartsIsToldOfANarrowLink` [is no longer expected to fail](../bugs/restart-forgets-a-jammed-link.md), and is otherwise unchanged. `TestAPeersTimeoutNarrowsALinkAndCallsForNoTrial` only drops an argument that is gone.

**Verdict** of an independent check: the first is stricter, and the second is as strict. The first fails if the handshake leaves out a link that is kept narrow, and passed 500 runs, and 200 under the race detector.
What is left of the bug has `TestANewLinkThatIsJammedNeedsNoTimeout`, which failed as expected in three runs of three.

## The other changes from ae861368 to e5769bb9: an independent check
Each that is listed above has a verdict by someone other than its author. Two were also checked here, and those verdicts hold: the 3,200 seeds of `TestUnstamped` that CI plays on 32 cores pass, and each case of `TestADamagedNodeIsNotCalledEmptyWhileARangeIsDown` alone fails without its condition. The rest were not judged again.
Some edits are not listed above. These were read, and none is less strict: 99a8fc34 takes the mark off `TestARangeThatFallsSilentUnderLoadLeavesCreditToOthers`, 46635e30 gives two kept bugs new context, and e651f9d6 adds samples. b8989717's edit of `codec_test.go`, 92cb13e7, and fbe94bc8's edit of `phpredis_test.go` change only a name or the layout.
An independent tester judged both as strict as before: no assertion has changed, and the first fails with the fix undone. `TestANewLinkThatIsJammedNeedsNoTimeout` carries the mark for what is still open.

## An added authority is in the file
`TestAConnectionEndsWithAnIntermediateThatItNeeds` added its root to the keyring's memory alone. Open connections are [now judged by the present `ca.crt`](../bugs/link-outlives-its-certificate.md), so it writes the root there. Its assertion is unchanged.
`TestALinkEndsWithItsCertificate` is no longer expected to fail, and is otherwise unchanged.
An independent tester judged it: both are as strict as before, and fail if no certificate is watched.
## A node that is cut off
`TestRangesThatServeAreNotListedAsUnavailableByANodeThatIsCutOff` [is no longer expected to fail](../bugs/cut-off-node-lists-sound-ranges.md). Its loop is unchanged. It now also requires an empty list from all addresses together, and no certainty from that node alone.

## A new link that is jammed, and two faulty leaders
`TestANewLinkThatIsJammedNeedsNoTimeout` [has lost its mark](../bugs/restart-forgets-a-jammed-link.md), which `TestALongCatchUpOnANewJammedLinkNeedsNoTimeout` now has. It calls `Needed` in place of `Narrow`, as a node does that knows of no jam. Its assertion is the same.
An independent tester judged it: it is stricter without the mark, and fails with the fix undone. It does not show that a real node calls `Needed`.

The script `mute_node_succeeds_a_clogged_leader` [has lost its mark](../bugs/moves-target-takes-a-voters-term.md), and its commands are unchanged. `mute_node_overtakes_a_slower_voter` has the mark now.
The kept bug `whole-seeded-before-parts` has new context, and undoes the same condition.

**Verdict** of an independent tester on those two scripts and that patch: stricter. The first script fails without its fix, and the patch takes out the same call.
## Voters under short leaders
`status_sees_a_voter_across_planners` and `status_spares_a_late_voter_across_leaders` are no longer expected to fail ([one](../bugs/short-leaders-hide-a-voter.md), [the other](../bugs/short-leaders-blame-a-voter.md)), and are otherwise unchanged.
An independent tester judged both as strict as before: only their marks are gone, and they fail with the fix undone. The simulator's observer skips only the new event `Proved`.
## New sessions are paced
A connection now [waits before it submits a write in a new session](../bugs/new-sessions-pass-the-memory.md). Four tests in `store/rewrites_test.go` have no connection, and submit to the store itself.
- `TestNewSessionsOfPlainWritesStayWithinMemory` and `TestNoWriteIsRefusedBecauseSessionsTakeTooMuchMemory` are no longer expected to fail. They send the same writes, but wait as `Store.Pace` says, and give each its true age.
  The first now allows sessions a quarter of the memory in place of five quarters, and wants every write taken. Both fail with pacing undone and values refused as before. `TestACallThatWaitsForItsTurnHoldsUpOnlyThoseBehindIt` checks that connections do wait.
- `TestAWriteThatDestroysAShortValueIsTakenWhileSessionsTakeTooMuchMemory` and `TestNoSessionBeginsToKeepValuesWhileSessionsTakeTooMuchMemory` test what now begins at three times `MaxSessionBytes`. They set that to a third, and so meet it at the same 3 KiB. Nothing else in them has changed.

**Verdict** of an independent tester: as strict. The first two fail with pacing undone, and the first has a tighter limit. The other two meet the same refusal at the same size.
A reservation: the first two now make the wait themselves, and no test shows that a real node hands `Store.Pace` to its connections. It was seen to on real nodes.

`fillBesideAHistory` takes the size of the history as an argument. Its two earlier tests pass the size that it had.

## A hog on another host
`TestAHogEvictsNoClientThatSharesItsCredential` [is no longer expected to fail](../bugs/clients-are-not-kept-apart.md), and is otherwise unchanged. `TestAHogEvictsNoClientThatSharesItsCredentialAndHost` carries the mark for what is left.
An independent tester judged it: the first is stricter, and fails with the fix undone.

## A scout from the queue
`TestACallThatWaitsAsARangeFallsSilentIsServed` [is no longer expected to fail](../bugs/silent-range-takes-the-credit.md), and is otherwise unchanged. `TestARangeThatHasJustFallenSilentHoldsUpNoCall` carries the mark for what is left.
An independent tester judged it: the first is stricter, and fails with the fix undone.

## The proxy of `tools/check`, and a context that ends late
For each new connection the proxy searched all nodes' descriptors, one connection at a time, and on busy cores never caught up. One search now serves all that were waiting when it began. No limit, load or seed has changed.
An independent check judged that as strict: a search counts only for connections that were open before it began, so a cut still holds every link between nodes. Of 2,800 connections from four processes, both versions gave each to its owner. The longest wait fell from 19 s to 0.17 s.

`clients-give-up` asked whether a call's context had ended only after it had recorded the call, and so blamed a refusal that came first. It now asks as the call returns, and takes a deadline that has passed for an end.
The tester who found that proposed it, and that check wrote it.
An independent tester read it, and judged it as strict. The promise is about errors that the context causes, and only a context that ended after the call had returned is newly excused. One whose timer is late now counts, which is stricter. A refusal in the instant before the end can still be blamed wrongly.

An independent tester judged that change to `fillBesideAHistory`, the field `upgraded` of the Redis port's fake cluster, and the longer `TestRangesThatServeAreNotListedAsUnavailableByANodeThatIsCutOff`. Each is as strict as before, or stricter. The tester added a `split` to the end of the last.

## The spans of an interrupted recovery
The simulator's tally takes the bounds of [`Interrupted`](../bugs/record-hides-an-emptied-span.md) from a new type. An independent check judged it as strict: it excuses the same keys as before.

## A lower ceiling for the heap's loan
`TestACrowdedHeapBorrowsOnlyWhatIsUnused` now demands that [a loan](../bugs/large-writers-starve-a-light-client.md) leave a quarter of the memory unused, where it demanded only that it fit.
An independent tester judged it stricter: only that bound has changed, the least loan is still demanded, and it fails with the change undone.
## `DBSIZE` and expired keys
`TestDBSizeLeavesOutExpiredKeysWhileTheirRangeRests` [is no longer expected to fail](../bugs/dbsize-counts-expired-keys.md). It times a sweep, so it is `heavy` where it was `long`. Its load, timing and limit are the same.
An independent tester judged it stricter: it must now pass, and `.ci/run` still runs it.

## Disasters without stamps, and queues for turns
`TestDisasters` shares its list of rare states with the new `TestRecoveryWithoutStamps`. An independent tester judged it as strict: the list is the same, and every seed draws what it did, since stamps were always on.

The callers of `Store.Pace` name a `wire.Queue` in place of a flag, and `TestALeaderThatCannotApplyDoesNotTellAnOldClock` shares its way to submit. No assertion has changed.

**Verdict** of another independent tester on those two: as strict. The client's and the node's queue stand where false and true did, and the shared function is the old one with the same wait. The two new tests of the queue for floods fail when it is undone, and passed 20 runs.

## Nodes that are cut off together
The cluster of `startFaulty` can now [set a group of nodes apart](../bugs/split-stays-with-a-cut-off-node.md). No earlier test does so, and their links are cut as before.
An independent tester read it, and judged it as strict: the group can only add cuts, and adds none while it is empty.
The `split` at the end of `TestRangesThatServeAreNotListedAsUnavailableByANodeThatIsCutOff` was judged by another tester: it only adds a demand, and fails with its fix undone.

## The rest of the changes since 5e5ccad
An independent check read every line that was removed or changed in a test, script, kept patch or checker, up to 5671772. It wrote none of them. These lacked a verdict, and none is less strict.
- `TestDBSizeLeavesOutExpiredKeysWhileTheirRangeRests` is stricter without its mark, and fails with the fix undone: 20,080 keys for 80. CI runs `heavy` tests as it does `long` ones, but one at a time.
- `.ci/run` runs the same commands with the same seeds and limits. The two lists for the race detector together are all packages, and a failure of the one in the background fails the script at `wait`.
- `startFaulty` cuts what it did while no node is set apart.
- `Narrow` has a second argument in the simulator and two fakes, which ignore it. The simulator's `maxSessionBytes` is zero, as before, unless a new test sets it. Its survivors keep no reports, as before, and now say so.

## Two kept bugs that new rules hide
`election-ends-outage` and `planner-change-ends-outage` were no longer caught. A planner now [withholds its verdict](../bugs/new-planner-vouches-for-a-voter.md) and [times voters across planners](../bugs/short-leaders-hide-a-voter.md), so the status was honest despite them.
Their patches now take those rules out too, and their scripts are unchanged. Each first mistake alone fails a new test: `TestAnElectionDoesNotMakeALeaderlessRangeAvailable` and `TestANewPlannerDoesNotVouchForALeaderThatHasCommittedNothing`.

**Verdict** of an independent tester on `8a774bed`: as strict. No script, check, limit or seed has changed, and both new patches are caught as breaking `honest`. With either old patch alone its new test fails, and without them both pass.
The two scripts no longer show those first mistakes alone; only the two unit tests do.

## Full followers, and a salvage on a full disk
These await a verdict.
- `full_follower_without_reserve` lost its mark. It asked that the node not lag, which a full one does again at the next entry. It now asks that no node stores the deleted keys.
- `full_follower_learns_of_deletes` and `full_follower_after_leader_restarts` run at cluster version 0.3.0, and are otherwise unchanged. From 0.4 on [a snapshot frees the node first](../bugs/full-follower-stays-full.md).
  `full_follower_catches_up_on_few_entries` tests the entries at 0.4.
- `TestASalvageOnAFullDiskEnds` had no byte free, where no node starts, and demanded the opposite of `TestASalvageWithoutRoomChangesNothing`. It now has the 16 MiB with which a node starts, and also checks each replica and the second salvage.

## Turns among scripts
The script `txn_scripts_of_one_home_take_turns`, which was expected to fail, is gone. It sent its own Commits, and [the fix](../bugs/scripts-that-share-a-later-key-starve.md) is in the runner that decides when to send them.
`TestProgramsThatChangeALaterKeyTakeTurns` has 30 programs in place of its two. All must succeed, in under two runs each on average.

## From 0.5.0 to `c0f38f00`
An independent check of the lines that were removed from fault tests and checkers since `88259ad7`. It read the changes, and ran only what it says.

| Where | Change | Verdict |
|---|---|---|
| `sim/excused_test.go` | Deleted, with the kept bug `weights-have-no-budget` | **Looser, by [design](../decisions/relief.md).** Run again, it has both late nodes called slow where it demands one. Nothing now bounds how many are. What the bound was for, that relief overloads no heir, has `TestReliefOverloadsNoHeir`. Not restored |
| `openSeeds` | One seed may end with one symptom | **Looser, and restored.** That run stopped before its history was checked. The bug is real and [open](../bugs/lone-frozen-replica-waits-for-ever.md), and its script fails as expected. Later changes redrew the seed, so the list is gone |
| `sim/reads.go` | Reads have a horizon | As strict. It models the node's read path, and has the same conditions as `node/reads.go`. Every answer is still checked |
| `sim/history.go` | `holdToDeadline` | Stricter for runs with slow or drifting clocks, whose deadlines were not checked at all. The same for others |
| `sim/cascade_test.go` | 9 for `maxNodes` | The same, since that was 9 |
| `restore_prefix_test.go` | A killed `--add` is refused, and no longer resumed | As strict. The resumption beside collections is still tested, without `--add`. Pages are counted for three keys, and not one |
| `TestPrefixesAndGrantsWaitForTheUpgrade`, `TestABackupWithCollectionsIsRestoredDuringAnUpgrade` | All nodes are upgraded at once from 0.4.0 | As strict as can be: 0.4.0 cannot run beside this build. `NOPERM` is now demanded of the planner too |
| `awaitPages`, `storedPages` | They scan with `Raw` | Needed, since other scans hide pages and would pass with any |
| `shelves_test.go` | No step back before the finish, for the same reason | **A gap:** no test took a node on shelves from 0.5.0 to this build and back. `.ci/slow` now runs `TestAnUpgradeUnderLoadCanGoBackUntilItIsFinished` on shelves. It passed once |
| `incompatible_test.go`, `upgrade_test.go` | Each case is one release later | As strict |
| `damage_test.go` | Shelves get their own damage | The same bits in Pebble, and stricter on shelves |
| `deleteswedge_linux_test.go`, `long_replies_linux_test.go` | The marks of known bugs are gone | Stricter |
| `paused_front_linux_test.go`, `tools/check/redis.go` | A write on a connection that stays open must be served, and not refused | The promise [has changed](../bugs/pause-loses-a-job.md), and is weaker for a client that gives up without closing. Both test the new one fully, and have a further case of a closed connection |
| `tools/check/refusals.go` | No `--reads lease` for the old nodes | Needed: 0.5.0 has no such flag |

## Tests that failed by chance
- `TestFoldsGoAtAnEvenPace` [has no surveys](../bugs/the-test-of-folds-counted-a-survey.md).
- The tests of `server/messages` [run in virtual time](../bugs/a-stall-failed-the-test-of-held-offers.md).

Neither has another load, limit or count. An independent reader found the first as strict about folds. Another found that the second has the same steps and assertions, and only its clock has changed.

`TestShelvesThatHaveFilledTheirDiskGiveBackWhatIsDeleted` [writes on until the engine has seen its disk full](../bugs/a-test-of-full-shelves-starves-in-the-gate.md). **Verdict** of an independent reader on `8bedc8d5`: as strict.

`TestTwoSlowDisksElectALeaderInTime` is unchanged, and has the least to spare. In 50 runs on crowded cores its slowest case mostly took 4.5 s at most, which is 1.3 s and eight syncs. It failed once, at 5.5 s, when the machine had over three runnable threads to a core.

## From `c0f38f00` to `d472a40f`
Another independent reader went through these.
- `TestFoldsGoAtAnEvenPace` is as strict about folds. No test covers the pace of surveys.
- **Weaker, and restored:** `TestWarmingNeverCachesAStaleRow` went from a quarter of small values to a hundredth. It now runs its rounds with each share, and passed 21 runs.
- The pace of middling snapshots, `TestOnlySilenceEndsATransfer`, the tests of restores and `TestWhenANodeKeepsABeat` changed with the product.
- In `restore_prefix_test.go`, three tests wrote to the target of an interrupted restore, which is now closed. Two demand the refusal. **The third, beside collections after a kill, has lost those writes, and so checks less.**

### Tests of the simulator that pass by their draw
The gate's draws are fixed, so these cannot fail there by chance. But any change of the protocol redraws them. [They were seen in two trials](../decisions/cold-replicas.md), and none has been traced.

| Test | Fails |
|---|---|
| `TestLoad/growth` | In 1 seed of 40, and in 2 with one trial. One has the symptom of [an open bug](../bugs/sudden-load-on-a-weak-leader.md) |
| The script `drain_to_a_disk_at_its_limit_ends` | In 1 draw of 40, and in 4 with the other trial |
| `TestLoad/starved` | With that trial. How often is not known |
