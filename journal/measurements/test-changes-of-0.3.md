# An independent review of the tests that changed after `a6d7991e`

A test that is changed by whoever made it fail proves little. So a reviewer who had written none of the changes read every change to an existing test, script, check, kept bug, benchmark limit and CI job, up to `ab393f06`.
`frozen_leader_test.go` was left to another review. A verdict rests on the change and the documents, unless it gives a run.

## Made stricter by the review
| Test | What was found | What was done |
|---|---|---|
| The benchmark's "even" | After a run that was not even, leaders were judged within groups that can pass them both ways. The reason was sound. But a node that leads nothing is a group by itself, so among 80 nodes, one of which had shed leaders, it passed the rule for leaders | A group below its share fails if another could give it leaders. `TestANodeThatCouldBeGivenLeadersMustHaveItsPart` failed before that |
| `txn_plain_calls_wait` | It assumed an order for a read and an increment that wait together. Both orders are right. The 5 ms put between them after a failure mended only the usual draw: at least 5 of 12 still failed | The read that is shown has a key of its own. 40 draws of 40 pass, and its three kept bugs are caught |
| The simulator's checksums and repairs | With five replicas, three were enough for both | All five must give checksums. All five must be repaired, unless the run has raised the setting: a nearly full node rightly refuses an added replica (seed 500000000058, with transactions) |
| `TestBacklogsDoNotCascade` | Its peers' queues went from 20 ms to 5. Cascades happen near the limit | The old input is back in a test of its own: at most two nodes' weight is lost |
| `TestAWeightFallsOnlyWhileOthersHaveRoom` | The late node was given a prompt moment before its backlog | The old input is back in a test of its own |
| Deleted tests of package `health` | Two cases had no successor: a slow disk's lateness, and how soon a queue is noticed | Both are back, with their old figures |
| `TestEarlierCommandsAreAnsweredWhileOneKeyOfAnMSETWaitsForCredit` | Its keys were swapped for the atomic `MSET` | The old order runs too, as before `upgrade finish` |

## What stays weaker
| Test | What is lost |
|---|---|
| [growth-refuses-a-range](../bugs/growth-refuses-a-range.md) | It was closed on two runs, with no fix, no known cause and no test. No run of the old build beside them shows that they would have met it |
| The two tests of spare loops | They must submit writes. A node whose only running loop is stuck, and which gets only peers' messages, starts no spare. That was [chosen for its CPU](../decisions/staying-awake.md), and no promise rests on it |
| "One pause, and what it leaves behind" | Queues of 160, 190, 130 and 1 ms had to raise no verdict. The case was dropped, and would fail: the link is behind for one heartbeat. That fits the documented half second. `TestAPauseIsNoQueue` and `one_pause_sheds_nothing` remain |
| `TestNoisyMachinesAreSeldomCalledSlow` | It required one fall at least, to show that its noise reaches the rule. There is none. That is better behaviour, and the test says less |
| `TestFewLargeWritesAreTakenWhileAFollowerIsBehind` | It went with its mechanism. The tests of [credit](../decisions/followers-grant-credit.md) bound what waits for a follower, but do not mix small writes with large ones |
| Kept bugs | Of six names that are gone, five have successors. None is tied to `deposed_appends_delay_no_campaign`. Their author saw three kept bugs caught in only two draws of four. All are caught in the usual draw |
| The simulator's `uneven`, with five replicas in unequal zones | Shares are not judged, nor the use of every zone if one has a single node |
| A script in which the system range is rebuilt | The check of the history is left out for all ranges, and not only for that one. No older script is affected |
| The benchmark's list of ranges | Each page has the time that the whole list had |
| `TestAFrozenLeaderThatReachesItsTimekeeperGivesNoStaleRead`, which is new | It skips itself if the leader or its timekeeper changes during the setup. That is no missing tool or flag, and a change that always spoiled the setup would go unnoticed |

## The drain to a slow disk
After `drain_to_a_slow_disk_ends` failed, its load went from 64 KiB to 96. The old script still fails, since it demands that the first try be abandoned, and that try succeeds. So the script was wrong.
Its replacement has a heavier load and the same 15 s, and `drain_to_a_disk_at_its_limit_ends` keeps the old load. Together they are **as strict**.

Of draws 1 to 20, the heavier script passes all, and the other 18. In draw 11 the drain needs between 15 and 45 s. In draw 19 it is abandoned, and the old script passes. No document promises a time, or that a first try ends, so this is no open bug.
But at that load either can happen, and each script demands one. A change that redraws this one has about one chance in ten of failing it.

## Promises that were changed on purpose, and are documented
| Test | The promise |
|---|---|
| The hog with a client's credential and host | An expected failure became a test of the opposite. Nothing was mended: the bug became a stated assumption |
| A backlog of 1,100 ms, where it was 450; a slow clock is deposed; a weight falls by quarters | Slow nodes lose their leaders later than they did |
| Tests of shunning, pardons, trials and the news of a jam | They went with their [mechanisms](../decisions/link-states.md). The faults are still tested: a deaf node, lost large packets in each direction, with TLS, and on a new link. All renamed scripts keep their commands and outputs |
| The simulator's availability, `checkDead`, `checkOnlyServer` and `checkNothingLost` | The exceptions apply only to a range that a merge has frozen or ended. The one for availability is wider than the promise: any cut link, or any range to the left without a prompt majority, excuses a frozen range |
| `TestWhatABudgetAllows`; the Redis tests that moved to an unfinished upgrade; `redis-multi` | Fewer writes are held back; commands on several keys are atomic; `MULTI` works |

## Tests that demanded more than was ever promised
| Test | Why the change stands |
|---|---|
| The simulator's `uneven`: one replica or 3%, where it was one | It is looser only for shares over 33. The promise is 5%, and balancing begins at 3% |
| `cannotVouch` excuses a voter that is down | docs/guarantees.md had that very case before. The excuse also needs a wild clock and a reboot of every running voter, and covers only lateness |
| `zones-crowded` lowers `zone-dead-after` | A lost zone was already documented to wait for that |
| `TestTransactionsOnARealCluster` pauses moves and splits | A null `EXEC` after a split, or a write in vain under another leader, is documented. Its case `restarts` changes leaders. The largest commands moved to a test without the race detector |
| `TestTheNumberOfRangesFollowsTheLiveData` | Ranges with 625 reads a second are documented not to merge. It still demands exactly two in the end |

## As strict
- **`firstKey` and `startOf`.** The false "durable" alarms came from probing a key of the next range. The key differs only where it was outside the range.
- **`surge`.** Its limits and multiples stand. The share that is kept is harder to reach, since reads do not make up for writes. The peak can be lower, and with it the surge, and five nodes share a core where three did. So older figures do not compare. It has no passing run in this form, and the new sum has no unit test.
- **`deep`** has less memory and twice the least rate. It has not been run whole.
- **8 seeds under the race detector,** where there were 60. Such a run has one goroutine. The job whose shards run side by side keeps its seeds, and gains some.
- **`new_voter_alone_ends_no_move`, the zeroing of parity, and the test without timed flushes** each restore the test's premise.
- **Stricter:** the closing outage of `chaos` takes a majority of five too, seven expected failures are plain tests, one is gone from `tools/check`, and fewer functions may read on the loop.
- **Two new skips:** one for client libraries that are not installed, and one on a system that gives its machine no name. The second is for neither a tool nor a flag, but its feature does not exist there.
- The rest follow new signatures, fields and names.
