# An independent check of the tests that changed for a steady gate

Many tests were changed so that they would not fail by chance. A fault test may only be replaced by one as strict.
This check went by the diff from `3fdec324` to `c175d04a`, and not by the reasons given for it. **Every verdict comes from reading:** no test was run against a deliberate bug.
No test, kept bug or CI job of the first commit was deleted, no seed changed, and no skip was added. In `.ci`, only the table of the jobs' times changed.

## Weaker
| Test | What it lets pass |
|---|---|
| The limits of `bench full` (`bab41964`) | Three are gone: write p99 during ÷ before of 1.4, the last tenth of the moves in a third of the time, and 1% further moves after even. It gains those of `quarter`: latency beside the floor's, no refusal, at most five slow verdicts, and no request over 1 s, where a stall could last 2 s |
| `TestAShortRunKeepsEveryPromise` (`364df7a0`) | A cluster that does not get even under load, if it calls itself overloaded. The load then stops, and it has 2 minutes more. The four chaos jobs have no such excuse |
| `TestALongPipelineGoesOnAfterAnotherClientsMGET` | It had 10 s for the whole pipeline, and has 10 s for each 64 KiB. A reader that never wakes still fails it, but not one that crawls |
| `TestAClientMaySendALongPipelineBeforeItReads` | It first waits for a `PING`, and so does not cover a client that sends as soon as it has connected. The node takes a late accept for a pause, and may refuse that client's writes: the test avoids this, and the product is unchanged |
| `TestFiveReplicasOutliveTwoNodes` | It lets running moves end before it counts replicas, and so misses a `wait --even` that returns during the last ones |
| `TestPeakOnRealNodes`, and `bench peak` (`13f01bd1`) | A step without any answer was an error. It goes on for up to 10 s, and the stall shows in its figures |
| `TestASurvivorIsHandedAJobLargerThanOtherCalls` | Its call has 10 minutes, not 1. It tests a size, and no time is promised |
| `TestWhatIsReadOutlastsWhatIsNot`, `TestRowsThatChangeSizeTradePlaces` (`79851f82`) | Their keys are picked to fill the buckets evenly, so they say nothing about real keys. A row that is being read can be lost to a crowded bucket, which costs a miss. The second test has 3% more keys |
| `TestTopNamesHotKeysAsText` | It asks until the key is named. An escape character still fails it at once |
| `TestEachExpectedFailureIsAnOpenBug`, in `tools/check` | A silence is excused once the journal has its bug. Nothing checks that users are told, though `docs/limits.md` has both bugs |

These **lighter conditions** leave every limit as it was:
- `TestTwoSlowDisksElectALeaderInTime`, `TestASplitDoesNotWaitForANewPlannerToWarmUp`, two clusters of the Redis port's tests and `tools/clients` keep their data in memory if 8 GiB are free.
  So the real disk's syncs do not count towards their limits. On a machine with less, they can fail by chance as before.
- The tests on real nodes in `control` and `bench` run one at a time.
- `TestDamageThatAGetFindsIsHealed` pauses moves throughout, so no balancing runs beside the repair. A node that is handed a range caches it at once, and the old setup's gets would read no file.
- `TestAClusterOfOneServesAfterAReboot` removes any newer segment before it puts an old copy back. It met that mixture only by chance, and never does now.

## Promise changed on purpose
| Test | Change |
|---|---|
| The pipeline's invariant (`ffedd0e2`) | A `RANGE` may start beside an earlier one that it overlaps, but not succeed before it. Alone that is weaker. `TestOverlappingRangesRunTogetherAndNeverGoBack` forces the overtaking and checks the values, and `pipeline-ranges` adds faults. The rule has no kept bug |

## As strict, or stricter
| Test | Why |
|---|---|
| `slow-two` (`ee3a2ae6`) | The old check failed a status that said "even" and excused a slow node, which the manual of 0.2.0 allows. The new one demands that it names that node and that the rest are even. Within the same 90 s no node may be slow, and all five must be even |
| `moves-needs-snapshots` and its smaller twin | Stricter. The second node dies before the first is ready, and a snapshot must really cross. `moves-ready` keeps the old order |
| `disk-old-majority` (`cd3ba700`) | The same faults and checks of the record. A node that returns alone cannot be ready, and must be so once its peers are back |
| Tests of the router, client, transport, Redis port, API and joins that moved to virtual time | The same assertions, and four lost a retry or an excuse. But work takes no time there, and a write to `bubble`'s network never blocks. The router keeps one test of churn on real sockets |
| Four tests of a stuck lane between peers | Their links do not time out. None asserts anything about that, and a reconnection cannot free the lane for them |
| The Redis port's harness, and `dialRedis` | Guards against a hang have a minute for each reply or dial. The harness sees only the pauses that a test makes up; the one test that no pause is seen keeps a live watch |
| `TestAFrozenLeaderThatReachesItsTimekeeperGivesNoStaleRead` | Stricter. A setup that went wrong was a skip. It gets five tries and then fails, and the read is never tried twice |
| `busy_node_refuses_in_time`; the test of the heap's prepared pages | Stricter. An expected failure must pass, and the test makes the gap that it used to meet by chance |
| `pauseMoves`, `freeze`, the ballast of a disk that fills, the frozen client's first attempt, the search for an entry to damage | The setup waits for what it assumed, or hits what it aimed at |
| `TestABackupIsOneInstant`, `TestAFlippedBitInOneRosterDoesNotSpread` | The planner is paused around the test's own move, which still takes place |
| `TestTheNumberOfRangesFollowsTheLiveData` | The same 625 reads a second, as the client counts them |
| `TestALinkEndsWithItsCertificate`, the failing disk, `TestScansFromMemorySeeOneMoment` | The first two count naps in place of time. The third waits for its readers only after its 3,000 moves |

## Skips
These are all that are not for a missing tool, platform, privilege or flag:
- Tests that call `needsCores`, and those of an overload of large values, skip unless `-run` selects them.
- `TestANodeCatchesUpOnInterleavedPipelinesWithinItsMemory` skips under the race detector.
- The tests of upgrades skip in a copy that lacks the previous release's commit.
- `knownbug` passes on a skip of the test that it wraps.

Expected failures are no skips, but a pass does not fail them either. Three are new: `TestRangesThatRestartTogetherElectOnlyOnce`, the scenario `log-far-behind`, for up to 10 s of silence,
and `TestASmallNodeTakesTheLargestCommands`. **In CI only a crash can fail the last.**

## The product
A reading of the product's changes over the same commits found no loss and no wrong answer. It looked hardest at overlapping `RANGE`s, keys that are shared and not copied, the names of an intent's records,
layers that are not sealed, Lua's long tables and the client's index of routes.
