# Verdicts on changed tests, and old limits put back

An independent review had two jobs. It read every change to an existing test, script, checker, kept bug or expected failure from `1d66e083` to `e78270ba`.
And it went through the tests that earlier reviews had found weakened, and left so. A verdict comes from reading, unless it names a run. All runs were on three crowded cores.
A second review, by someone else, went on with both jobs from `e78270ba` to `b7e41110`.

## Changes since `e78270ba`
### Weaker, and put back
| Change | What it let pass | Now |
|---|---|---|
| `new_leader_lets_a_voter_skip_its_backlog` got a link of twice the speed, after it had failed in some draws | **A write that misses its 5 s.** The journal told of that, but no test showed it | `TestANewLeaderLetsAVoterOnASlowLinkSkipInTime` has the old link. Draws 2, 12 and 14 of 20 fail: [an open bug](../bugs/majority-waits-for-a-backlog.md) |
| `TestARecoveryFollowsNoDeadSplit/as-0.3.0` runs at cluster version 0.3.0 | It no longer tried a part that is first written to after the upgrade | Both are cases, and both show [the open bug](../bugs/recover-follows-a-dead-split.md) |
| `txn_renews_behind_a_lock` lets the baseline pass first, which its kept bug needs | A mistake with a baseline among those entries | The old steps are `txn_renews_behind_a_lock_in_a_new_range`. 20 draws pass |

### Weaker, and marked as open bugs by their authors
| Change | What it lets pass |
|---|---|
| `tools/check` expects a gap of up to 25 s in `overload-large-values` | That overload should last 10 s. So a range may be silent for all of it, also on idle cores, where [the bug](../bugs/light-client-waits-among-large-writers.md) was not seen. Read the gap in each report |
| It expects up to 6 s in `clients-large-values` | Only while connections are reset, and through Redis only in 9 buckets of 96 |
| Two tests with phpredis are expected failures again, since their fix was undone | That the library throws nothing. To fall out of step still fails. Nothing makes it throw at a lapsed password within a pipeline either |

### The test was wrong, or the behaviour changed on purpose
| Change | Verdict |
|---|---|
| A starved node's queue shrinks when a milder fault replaces another | Right: that work was still charged at a speed which had ended. No check excuses more, and a queue that the product causes still counts |
| The simulator leaves a log its parity if old rot follows its end | Right, and narrow. The refusal must name a sector that was flipped, past the end, and the log must open with its parity |
| The simulator's replay keeps every key that a transaction changes | Right, and as strict. It now holds what a replica's engine would. It only makes claims, and the rules that judge them are the same |
| `hideCopyOfB` also takes the tripwire out of the cache | As strict. Otherwise the new sign would stand in for the older defences. It has a test of its own |
| `short-freezes-go-unseen` has a new script | A second defence saves the old one, which misses the bug in 8 draws of 8, and still runs. The new one catches it in 4 of 4 |
| `TestASalvageOnAFullDiskEnds` checks the first healing on a copy | Every assertion is kept. A test that deletes restart the salvage went with that mechanism: its successor demands the room without a restart, and all other data |
| `TestWhatAFullLogKeepsForACopy` has a tight disk for a full one | As strict, since a full disk is tight. The simulator has no disk that is only tight |
| The codec no longer refuses an invalid forward | The store does, and a test demands that |
| The made-up node in `race_test.go` takes a transaction without conditions | It would have panicked. No older test sends one |

`txn_recovers_from_a_late_vote` is unchanged: [the product was fixed](../bugs/retries-of-a-commit-lock-each-other-out.md), and 20 draws pass. `TestCostlyRequests` is unchanged too, and still tolerates `UNKNOWN`.
The saturated growth runs its old draw and two more. Disasters amid transactions have seeds of their own. The excuse for `log-far-behind` is gone.
Expected failures became plain tests with their old workloads, or more. The rest only adds, moves, or follows new signatures.

## Changes from `1d66e083` to `e78270ba`
### Weaker, and mended
| Change | What it let pass | Mend |
|---|---|---|
| `full_follower_learns_of_deletes` and `full_follower_after_leader_restarts` run only at cluster version 0.3.0 | **It hid a regression.** At 0.4 a follower that is given room can wait minutes, where the script allows 2 s | Both have twins at 0.4. `full_follower_uses_new_room_at_once` has the 2 s, and [failed until that was fixed](../bugs/full-follower-stays-full.md) |
| `merge_waits_for_quiet_ranges` runs only at 0.3.0 too | At 0.4, the merge of a range that is in use | `merge_waits_for_quiet_ranges_after_a_day`. It and the twins above do the same in 20 draws |
| `TestAWatchedExecThatIsSentInStepFailsInTime` replaced a test that read the key afterwards | An `EXEC` that is refused and applies, or applies twice | It reads the key again. 10 of 10 pass |
| `TestTransactionsWithLongRepliesAreServedOrRefused` and `TestAGetDelThatOutlastsAnOutageReturnsItsValue` used `ExpectOnAnyMachine` | In CI, a hang or any other failure but a crash | Only their symptoms are excused. They failed just so in 8 and 10 runs. Two more runs of the first could not build the program |

### Weaker, and left so
| Change | What it lets pass | Why |
|---|---|---|
| `txn_scripts_of_one_home_take_turns`, an expected failure, gave way to `TestProgramsThatChangeALaterKeyTakeTurns` | Its successor has one runner on a made-up node, so runners on several nodes could still starve each other | The script demanded one design, and had no runner in it. Real nodes were measured, but no test does that |
| The tests with phpredis itself | They connect again after a throw, and accept a throw at the next command. An unknown `EXEC` outside a pipeline had to throw, and is an expected failure again | That fix made redis-py apply transactions twice, and was undone. It is [an open bug](../bugs/phpredis-misreads-a-lone-unknown-exec.md) |
| `virtual.Test` has one processor under the race detector | A race on a path that only true parallelism reaches | The detector crashed otherwise. Runs without it keep all processors, and no assertion changed |

### Behaviour changed on purpose
| Test | Change |
|---|---|
| Lapsed passwords | `NOPERM` for `NOAUTH`, as the changelog says. Within `MULTI` only `EXEC` fails, also for lack of memory. They still demand that nothing applies |
| `SCRIPT LOAD` and `SCRIPT EXISTS` without the system range | They answer. New tests demand that the script is stored later, and that no half of a transaction applies |
| A watched `EXEC` no longer outwaits an outage | That fix [was undone](../bugs/phpredis-hides-an-unknown-exec.md) |
| `waitButClosed`, in tests of restores | `wait` no longer returns during one. All its other conditions are kept |

### As strict, or stricter
- `TestCostlyRequests` was an expected failure for a while. It must pass again, with its old limit and workload. This review did not run it.
- `frozen_leader_alone_logs_a_write` had failed for a wrong reason. It and `paused_followers_make_no_key_late` have new steps, and a kept bug each.
- `TestASalvageOnAFullDiskEnds` has 16 MiB free, where it had none. The old one contradicted `TestASalvageWithoutRoomChangesNothing`. What is left of its bug has a new expected failure.
- `full_follower_without_reserve` asks that the deleted keys are gone, which is what its bug was about.
- `replay-ends-at-a-merge` must break a promise, and not only its script. `hideCopyOfB` keeps a new defence from standing in for older ones.
- The simulator excuses fewer ranges during a restore. Other expected failures became plain tests, or gained a twin for what is left. The rest follows new signatures and constants, or only adds.

## Tests that were weakened before 0.3.0
### Put back
| Test | Now | Result |
|---|---|---|
| `bench full` | Its three lost limits are back, beside the newer ones | Not run: it needs many machines. Its last runs missed the one on latency |
| `TestAShortRunKeepsEveryPromise` | It must get even under load. Only the race detector still excuses an overload | 10 of 10 |
| `TestASmallNodeTakesTheLargestCommands` | Only `TRYAGAIN` and `UNKNOWN` are excused, and no hang. `ExpectOnAnyMachine` is gone, and every expected failure has its rule on nodes that end | It fails only as expected, in 10 of 10 |
| The simulator's excuse for a frozen range | Only its left neighbour counts, and only links among the replicas of the two | CI's 576 seeds pass, and 1,500 more |
| "Never early" with clocks that gain 1% | `fast_clock_makes_no_key_early`. Seeds keep the looser check | **Fails:** [an open bug](../bugs/fast-clock-expires-keys-early.md) |
| Leases and expiry with such clocks | `TestLeasesAndExpiryAtFullDrift`, with more seeds in `.ci/slow` | 60 seeds pass |
| The history after a rebuilt system range | Only the system's keys are left out, and one key that `merge_is_lost_unheard` must lose | All three such scripts pass |
| Small writes behind large ones at a lagging follower | `TestLargeWritesHoldUpNoSmallOnesWhileAFollowerIsBehind`. Its first form held both rounds to the least credit, and failed: credit grows once the follower has shown its rate | 10 of 10 |
| `TestNoisyMachinesAreSeldomCalledSlow` | Its noise must reach the rule again, in ten seeds together. The old seed is one, and each has the old limits | 10 of 10 |
| Kept bugs that depend on the draw | All 228 that have a script in a file were run in four draws, and four escaped in some. `backlog_costs_one_lease` now allows 1.6 s for 1.7, and `outages_make_no_key_late` has three outages | Each passes 30 draws, and catches its bug in 30. It was 13 and 29 |

### Restored by fixes, or marked as open bugs already
- A trusted old disk must raise a warning again, and `DBSIZE` must leave out expired keys.
- A `GETDEL` that loses its value on a live connection has an expected failure again.
- `cannotVouch` excuses a voter that is behind, and the checks excuse silences of up to 10 s. Those are open bugs, and each excuse is as narrow as its bug.

### They stay, since no design can do better
- Refusal after a reboot with a voter down, the wait beside a rotten entry, and `reboot-one-down`: such a disk cannot be told from an old one. That the node passes `/readyz` meanwhile is a choice, which the manual states.
- `cannotVouch` with one wild date and one voter down: no majority has the right date.
- A resend that applies twice, and the three tests of a write that passes a refusal on its way out: the Redis protocol has no request IDs.
- Survivors and lost stores that `recover` cannot reach: to them it is a partition.

### Still weaker
| Test | Why |
|---|---|
| The simulator's `uneven` allows 3%, and not one replica | With the old limit, no test that was run failed. But some seeds have shares of over 33, where the planner rightly leaves 3% alone, so it could fail by chance. The promise is 5% |
| The hog, and the flood of sessions, that share a client's credential | [No node can tell them from it](../bugs/clients-are-not-kept-apart.md) on one host. The old tests were not put back |
| `TestAClientMaySendALongPipelineBeforeItReads` | A client that is accepted late and has closed its half looks like one that gave up, so its writes are refused. The old test would fail by chance |
| `TestDamageThatAGetFindsIsHealed` | With balancing, its gets may read no file. It needs another way to miss the cache |
| `TestTwoSlowDisksElectALeaderInTime`, and four other setups in memory | On a shared disk they would fail by chance. The slow election is an open bug |
| A manual move to a slow node with the whole load | That disk is slower than the writes, and 16 draws of 20 give the move up, as they should. `TestAManualMoveToANodeThatIsTooSlowEnds` has that load, and demands only an end, with no write held up. All 20 pass |
| The kept bugs `disowned-leader-reassures` and `unapplied-learner-promoted` | They are caught in 17 draws of 30, and in 3 of 4, so a redraw can hide them. Eleven other timings of the first script either did little better or failed without the bug |
| `deposed_appends_delay_no_campaign` | It misses its former kept bug in 8 draws of 8. `first_to_depose_does_not_go_back` catches that in 4 of 4 |

### No time for these
Nothing was put back or run for:
- `TestTransactionsOnARealCluster` with moves and splits, and the pauses that the Redis port's harness sees;
- the tests of the router, client and transport that run in virtual time;
- the simulator's client under load, and its shares for five replicas in unequal zones;
- one pause that raises a verdict;
- the row cache's picked keys, and `TestTopNamesHotKeysAsText`;
- end-to-end tests under the race detector, which only `.ci/slow` has;
- the spare loops;
- the recovery of `surge`, the calls of `overload-many-clients`, and how readily `TestCopies` vouches.
