# An independent review of the tests that changed for 0.5.0

Someone who made none of these changes read each fault test and checker that was loosened, replaced or deleted since `d3f6937f`, and planted mistakes where in doubt.
The review covers the commits that it names. Rows marked *read* had nothing planted.

## One rule for a range's age, `fcbafb2a`
**Accepted, together with the manual's new table of lateness.** Against the table of 0.4.0 they would be too loose. No check of earliness was loosened.

| Test | Change | Verdict |
|---|---|---|
| The three scripts `late_…receipt…` | The last wait is 10 s, not 4 | They allow 9 s of lateness, which is just the new bound: a second, 0.1% of 2,000 s, and a lag of 6 s. They would pass with a wait of 8 s, and not of 7 |
| `one_short_freeze_makes_no_key_early` | 3 s, not 1.1 | Within the bound, which is here the whole outage. It would pass with 2 s, and not with 1.5. Its kept bug has a new script |
| `slow_voter_costs_one_entry_for_its_receipt` | Deleted | Its mechanism is gone. We ran it again: the range falls quiet, with no further entry |
| `cannotVouch`, for random runs | Excuses more outages | *Read.* As the manual's row, but that it also excuses a date that jumped forward |
| `TestAWriteThatIsOvertakenIsStillRefusedInTime`, `TestAWriteOutwaitsASlowReceipt` | New set-ups | Each fails with its own mistake planted |
| Seven kept bugs with new scripts | | Each fails its script |

Each of the rule's three bounds was then spoilt in three ways. These are the scripts that failed, of those with a time to live and a crash, kill or freeze:

| Bound | Left out | 3 s late | 1 s early |
|---|---|---|---|
| One boot clock | 1 | **0** | 3 |
| A majority | 4 | 3 | 6 |
| All voters | 3 | 1 | 4 |

No script holds the first bound to its 1%. With 2% planted, only `TestResult` failed.

**One case is a step back, with no wrong date.** A voter is one write behind, all machines reboot, the third stays away, and the two are trusted. Before the change the keys were on time. Now a key with a minute to live outlives an outage of ten.
A study of 0.4.0 had held that the manual allowed this already, but its example needed a wrong date. The new table states it.

## The gates of old releases, `a6e893f0` and `f295c8bc`
| Test | Verdict |
|---|---|
| Two scripts of a full follower, pinned to 0.3.0, deleted | Accepted. We had `GainsRoom` ignore the reserve, ignore whether the range shrank, and never hold: 3, 1 and 3 of the remaining scripts failed |
| `merge_waits_for_quiet_ranges`, deleted | *Read.* Its twin expects the same refusals, and a stored date has a new test |
| `paced_snapshot_becomes_rescue`, `outdated_tail_is_no_fork`, staged anew | Each still fails with its kept bug |
| Three tests of recoveries, in which a tight disk now keeps baselines out | *Read.* The same expectations |
| Tests of `MSET` and `DEL` key by key, of refusals before an upgrade's finish, and of peers of 0.2.0 and 0.3.0 | *Read.* Each needed a cluster version or a peer that no longer runs |

## Others
| Commit | Change | Verdict |
|---|---|---|
| `01e065e5`, which did not list it | Two thirds of the simulator's clients have short deadlines, so fewer late copies of a write can apply | Accepted. In 40 seeds, four kept bugs of retries failed 4, 0, 0 and 4 with the old deadlines, and 2, 0, 1 and 6 with the new. Two of deadlines failed none, and now 4 and 2 |
| `cc6fc24b` | After `recover`, a write may be there that its client knows not to have applied | *Read.* Only in a listed span, and after a disowned attempt. Its test shows the two histories with one log. The manual's "never will" must except recoveries |
| `c2c3bc34` | A dying leader's commit is judged as its own. The operator trusts in one more case | *Read.* It goes through the same check of durability, and earlier |
| `b56c1b23` | A lone node's test has tokens of its own | *Read.* A new test forces the sweep that it now avoids |
| `94bb0117`, `653b5cd4` | Limits of time are reported, and jobs are moved | *Read.* Every limit and comparison is the same. Most of the simulator's runs under the race detector are now only in `.ci/slow` |
| `72bbc498` | `TestWaitingBehindOtherCommandsIsNoPause` no longer half-closes. A program's sender tries once more | *Read.* The first is a promise given up: a client that half-closes gets errors after 0.5 s without a reply. The manual says so, and two new tests hold what is left. Without a fault, 5,000 of 5,000 such writes applied on real nodes |
| `bbf23640` | A connection may now close behind an unknown write | *Read.* The new test checks what the open connection was for: the read |
| `2fddd941` | `CallOnce` became a property of the call | *Read.* The same assertions |
| `a841db39`, which did not list it | `TestSmallValuesBringFoldsForward` checks its list's room twenty times, but no longer that a fold came, or the tray's room | *Read.* It is no fault test, and its store is new. Looser in those two points |

## Known bugs that became tests of a bound
`f5fc90d4`, `f26c6af8` and `7fb23761` turned tests that were expected to fail into tests of [the limits that stand](proofs-of-limits.md). All were read, and nothing was planted.
Each is as strict as its bound, with these remarks:
- `TestAProgramThatKeepsLosingIsRefusedInTime` and `TestAFloodOfHandshakesFailsOnlyNewConnectionsOfItsHost` demand nothing of the scripts behind, and of new connections from that host. Nor do their bounds.
- `TestALongIdleLeaderThatCannotCommitCostsAWriteOnlyARefusal` has one attempt. With an earlier one in doubt, a client would report that refusal as unknown.
- `TestAVoterWhoseCopyLeftNoTraceIsReported` asks whichever node answers, and so does not show that each warns.

## Reads off the loop, `0a052327`, and the commits behind it
A second reviewer, who made none of these changes either, judged these.

| Test | Change | Verdict |
|---|---|---|
| Seven scripts with new timings or routes, from `late_acknowledgement_ends_the_wait` to `txn_waiting_reads_keep_no_queue_shut` | Staged anew | Accepted. Of 36 kept bugs that name a new or changed script, or concern reads and support, each fails its script, and each script passes without. Two scripts have no kept bug, and were *read*. In `txn_votes_keep_no_queue_shut` the write is answered two votes later, and still before the last |
| `lease_across_moves` | A read is now refused | Stricter |
| `frozen_leader_gives_no_stale_read`, `stalled_leader_has_a_slow_clock`, `read_needs_no_clock` | One kind of read, where there were three | Accepted. The kind that is left is the only one that a node confirms |
| Two scripts, three kept bugs and the tests of vouchers | Deleted | Accepted. Their mechanism is gone |
| `checkOnlyServer`, `liveness_test.go`, `lease_test.go` | Rewritten | As strict, also for a leader of 0.4.0 that reads under a lease. With a follower's support ended 150 ms early, three scripts, `TestLeasesAndExpiryAtFullDrift` and `TestLeaseEndsBeforeItsSupport` failed |
| The tests of a paused and a frozen leader on real nodes | No longer under leases | Accepted. With a held answer sent unconfirmed, or none held, they fail |
| `tools/check` | No `--reads lease` | *Read.* Nothing in it now runs 0.4.0 under leases beside 0.5.0. [One check did](check-of-0.5-reads.md) |
| `3fb709c5` | No write ends at its deadline where clocks drift by over 1% | Accepted, since the manual now lists that assumption. Real nodes [break the promise without it](check-of-0.5-reads.md#finds) |
| `8be286a0` | A known bug's script now must pass | *Read.* Stricter |
| `ec970c6d` | The test of redigo 1.6 is deleted | Accepted as a trade, and **not as strict:** that library gets an I/O error in place of `UNKNOWN`. The manual and the changelog say so. phpredis 5.3 threw on real nodes, 24 times of 24 |

**Two gaps.** The simulator has its own asker and its own path for reads, so we planted mistakes in the real ones.

| Planted | Caught by |
|---|---|
| An asker takes an earlier word, any word, or none after 100 ms | `TestATentativeAnswerNeedsItsFollowersWord`, each |
| A node sends an answer from memory at once, or when its wait ends | The tests on real nodes, each |
| **A node that asks does not check its own epoch** (`Confirmer.Own`) | Neither the router's tests nor the three of stale reads on real nodes |
| **A read that is not in memory is answered unconfirmed** (`readPath.fetch`) | Neither the node's tests nor those three, which read only short values |

`5b60feed` closes both gaps: each of the two mistakes now fails a test.

## Three later commits
| Commit | Change | Verdict |
|---|---|---|
| `2e7128f5` | Three tests keep baselines out by a new command, and a known bug has a new history | Accepted. The expectations are the same. Its new kept bug fails, and so does `old-split-id-proves-a-commit`. The known bug's history was *read* |
| `5b60feed`, which did not list it | Only a Redis port's transaction is handed back, and `backlog-deposes-leader` has another script | Accepted. The script keeps its case and gains one, and the kept bug fails its new script |
| `71e267a6`, which did not list it | `TestHeartbeatsConfirmWhileQuestionsAreSlow` waits 250 ms for a slow peer's next question | *Read.* That is the change, and the test now also counts the questions |

## The last commits, up to `ade58924`
A third reviewer, who made none of these changes, judged these.

| Commit | Change | Verdict |
|---|---|---|
| `79602204` | A deposed leader may answer a `Commit`'s retry with its first try's outcome | Accepted. Looser, but only for an entry that committed in that leader's own term, and such an outcome is true for good. The rule does not compare the two answers, and leaves that to the history. `retry-answered-without-lease` and `write-follows-a-merge` still break it |
| `2b490f88` | `TestKeysAgeInAnOutage` with one date behind no longer kills amid writes | Accepted, and **not as strict as 0.4.0's.** It is the step back above, and the manual's row for a voter behind and a date that went back. The new test keeps the stream, allows only the outage and not the row's further ten minutes, and checks earliness as before. Each case passed once, and nothing was planted |
| `2dce06d6` | The test of a watched `EXEC` accepts `TRYAGAIN:`, and waits until the followers have stopped | Accepted. It had always meant to, and the key must then be unchanged. The limit is the same, and a second case is new. That one does not demand `UNKNOWN`, so it would not notice if its write stopped reaching the log. Both passed once |
| `5cabe2b7` | The simulator's asker takes a node that has just joined to have said nothing at first | Accepted. The old code had a nil pointer there. The four kept bugs of askers that we tried still fail their scripts, and so does `old-answer-confirms-read` |
| `614edb55` | The bench drops requests from 5 s behind, and judges its own lag | *Read.* Stricter: a dropped request counts as failed, and the run misses its limits. The checks of answers are the same |
| `59a86382` | Four tests of the bench keep their data in memory | *Read.* The same assertions, under an easier condition. They inject no fault, but no longer meet a real disk's syncs |
| `19e6cad5`, `8b918c23` | New tests only | *Read* |

**`TestNoSeverityIsWorseThanBothHealthyAndDead` asks the same question, but its limits have grown.** Its file has not changed since `d3f6937f`. Its limits are what a dead node costs, and nothing bounds that.

| One draw | Dead: slowest write | Dead: all writes | Worst of 26 severities: all writes |
|---|---|---|---|
| `d3f6937f` | 1.211 s | 50.9 s | 44.7 s |
| `5cabe2b7` | 1.685 s | 59.9 s | 48.8 s, with a slowest write of 1.229 s |

So the test would now let through 18% more waiting, and a write that is 39% slower. The code uses little of that room: it is within the old limit for all writes, and 18 ms over the old one for the slowest.
Only six of the dead node's writes took over 1.15 s. Four ended 1.6 to 1.8 s into the fault, which fits one more of the simulated client's attempts of 500 ms. We did not trace the total.
