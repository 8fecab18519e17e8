# An independent check of the tests that changed with the mechanisms of 0.3.0

Every fault test of an old mechanism must still pass, or be replaced by one as strict. This check went by the diff from `d2d8ada0` to `199d9054`, and not by the reasons given for it.
A verdict of "as strict" or "design" comes from reading, unless it has a figure. "Design" means that the promise changed on purpose.

## Weakened, or failing
| Test | What had happened | What was done |
|---|---|---|
| `TestEachOperationFailsInTurn`, in both formats | **It failed from `a50727ac` on.** `Reclaim` did not stop for an entry that it had just found lost, so a placeholder replaced it. The store does tell the replica first | Fixed in the log, in `50c50487` |
| 22 tests of the log's damage and size | Ran only in format 2. Several would have passed in format 3 by damaging its first file, which is in format 2 and holds no entry | Run in both, on the right file. Five bounds allow for padding or parity: a lone write of 1,000 bytes takes 1,488, where it took 1,088. **No loss was hidden** |
| `TestDamageIsNeverTakenForATornTail` | Only in format 2 | Has a twin, which also cuts and zeroes each file from every sector on. Passes |
| `TestNoSingleBitOfASegmentCostsTheLog`, `TestEachByteRotsInTurn` | Only in format 2 | Have twins, for every 31st byte. One case is worse: with both pages of parity gone, a bad bit in the sector after the last frame is reported as damage |
| `TestNewCallsToASilentRangeWaitUnsent` | Its limit went from 1,000 calls in all to 2,052 first attempts for each node | The old test is back, and **fails**: 1,026 to 2,050 calls, against 6 or 7 before. [An open bug](../bugs/silent-range-is-sent-a-whole-credit.md) |
| The simulator's client under load | After a seed had failed, it gave a silent node 0.5 s. The real one gives a late node 1.2 s or more | It waits as the real one does. Seed 4 of `starved` failed either way, with 5 or 18 requests, until the next row's change. With both, 12 seeds of 12 pass |
| The same client, refused for lack of credit | It blamed the node of its previous attempt, and `f7c8bb9e` mends that | The fix is right. **Still gentler than the real client,** which fails such a call as overloaded, where this one tries another node. Not restored: that takes the real router in the simulator |
| `TestACallThatWaitsForItsTurnHoldsUpOnlyThoseBehindIt` | Lost the other connection, and the stop | Both are back in a test of their own. Passes |
| `TestAnUnreadableLogReachesTheLoopFromItsPool` | Deleted with the pool, though a spare loop has the same duty | Ported. Passes |
| `TestTheLoadThatASlowPeerShedsDoesNotMakeItSeemCured` | Deleted with no successor | Ported to the weights. Passes |
| `slow_leader_transfers` | Waited 15 s after healing, not 5 | Waits 5 s. Passes |
| `move_to_a_slow_node_ends` | An expected failure became a pass with half the load | `drain_to_a_slow_disk_ends` has the whole load, and passes at the drain's second try. A manual move to that node is still given up |
| `paced_snapshot_becomes_rescue` | Ran only at cluster version 0.2.0, to catch its kept bug | `paced_voter_is_needed` is the old script. Passes |
| The simulator's check of expiry after an outage | Excuses a range with one wild clock and one voter that lacks its first deadline | Left so. It is just the case of an older open bug, which keeps its own expected failure |
| The benchmark's "even" | Any range with 15% of a node's requests let that node lead fewer, down to 0.8 of the mean of requests. With ten leaders a node, as in `flood`, ordinary ranges have that much | The range must also be 50 times the average one |
| The same, for a small disk | Its leaders and bytes were not judged, its share was what the cluster said, and the report did not name it | It is named as an excuse |

## Design
| Test | The promise that changed |
|---|---|
| `TestOneSlowPeerDoesNotHideAnotherForLong` | A second, mildly slow node was found in 8 s. In a small cluster it keeps its leaders for as long as the first is slow, at up to six times the usual delay. `docs/guarantees.md` says so, and a new test pins both sides |
| The other tests of the mild verdict and of `Accused`; the kept bug `leader-yields-to-one-accuser` | The planner relieves a mildly slow node, and an operator may hand it a leadership. The cases are in package `weights`. `TestNoSeverityIsWorseThanBothHealthyAndDead` keeps its limits, slow disks included, but has a planner, as do three scripts |
| `TestASlowNodeSharesItsLeadersEqually`, `TestTheOthersGetEvenWhileANodeWaitsForItsLeaders` | Shares follow weights |
| `TestGrowthEvensOutAllButOutsizeRanges`; "even" beside a hot range | Its leader leads less else, and the others up to 16% more, not 4%. Such times until even cannot be compared with earlier ones |
| `TestABurstOfNewSessionsDoesNotWaitForAFloodOfNewConnections` | Passes since its flood has another credential. With the same one nothing is mended: that is a stated assumption |
| `TestOnlyNewSessionsWaitAndNoneForLong` | The queues share one rate, so a node waits three gaps, not one |
| Tests of scouts, overdue calls, the inbox's limits, the overdraft and delayed refusals | The ledger alone admits. Its tests, and the turnstile's, cover reads, small writes and other ranges passing |
| `damage_on_two_of_three` | A voter with only a log votes, so the read is answered |
| `TestStartAndWriteMakeOneLog`; `TestATornFrameThatIsWholeLeavesNothingForTheScrub` and four tests of 0.1.0's marks, only in format 2 | A batch writes no mark, and 0.1.0 never opens format 3. A disk that confirms the last batch and then drops two of its pages [looks torn](../decisions/one-sync.md) |
| `TestAnIdleLogTakesLittleRoom`, `TestABadPageIsRebuiltAfterAPowerCutHasTornTheParity`, only in format 2 | Parity is in each segment, so 10 kB of entries take 28 kB, not up to 16. `TestATearCostsAtMostItsFrameInSectors` tears it there |
| `TestHowLongTheLoopWaitsForTheDiskAlone`, three tests of the pool of threads | Loops wait neither for the disk nor for each other |
| `TestABusyClientSpreadsABoundedNumberOfSendsEvenly` | A request's wait is bounded, and so a client's sends grow with the nodes |

## As strict, or stricter
| Test | Why |
|---|---|
| `dropParity`, in three places | It adds damage, so that the same loss reaches the same code |
| The log's model | 3,000 steps in format 3. Only the bound on size leaves out parity |
| `TestASilentRangeTakesNoCreditAtItsNextNodeEither`, `TestABusySilentRangeLeavesTheCreditToOthers`, `TestTheExcessWaitsAndIsRefusedUnsent` | They judge the healthy range, with no time to find the other silent, and no fallback |
| `majority_waits_for_a_long_copy` | It kills the process where it rebooted the machine, but it never passed. `answers_outlast_a_snapshot` has the reboot |
| `repair_needs_no_warm_planner`, `frozen_node_takes_a_snapshot` | They depended on a draw that they are not about |
| `move_begins_before_the_leaders_sync` | Two syncs of up to 300 ms could not meet its limit of 500 ms. Three of 200 ms still fail it |
| The simulator's and chaos's histories | They leave out only the keys of transactions, which no older script uses, and which have a checker |
| The kept bug `failed-transfer-deposes-needed-leader` | Has a new script, and the old one stays |
| A slow disk's delay | Still once for a batch |
| `indexInFile`, the tests of tokens, and the expected failures that became plain | They damage more, or skip less |
| The engine's caches, the snapshots' harness, the codec, cores | Only the set-up or a signature changed |
| CI and the benchmarks' limits | No job went, and four came. The limit beside etcd rose from 5 to 15. `thousand` on one machine is a new run |
