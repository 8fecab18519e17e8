# Tests that failed now and then

One test failed once in CI. So the whole suite was run again and again on two 8-core VMs: with and without the race
detector, 32 packages at a time, beside busy loops, and on 2 cores. All but three of the failures were the system's.
What changed in tests is in [test-changes.md](../measurements/test-changes.md).

| What failed | Why | Now shown by |
|---|---|---|
| `TestWithNoPlannerARestartedNodeStillKnowsEveryRange` | A node lists its replicas once, while it is still applying its log. Only leaders announced later changes, so a range that a replayed split brought back, and that had no majority, was in no atlas. | `TestWhatTheLogBringsBackIsNewsWithoutALeader` |
| `TestAfterUnknownCommandsStillInTheSocketAreRefused` | A read that took 10 ms for lack of CPU passed for a quiet client. A command pipelined behind an `UNKNOWN` write could then land before it. | `TestANodeThatIsHeldUpDoesNotTakeItsClientForQuiet` |
| `TestAShortRunKeepsEveryPromise`: never even | Swaps for bytes waited for the total to hold steady, and this load never stops inserting. | `TestBytesAreEvenedWhileDataKeepsGrowing` |
| The same: `init` failed | A listed node had not read its disk yet. `init` now waits for it. | `TestInitWaitsForAListedNodeThatIsStillStarting` |
| `TestWhatHasJustReturnedIsListed` | `split` counted 549 of 590. It did not count cuts that failed and had happened all the same. That a leader was deposed is inferred. | `TestASplitThatWasNotAcknowledgedIsCounted` |
| `TestLastingRefusalsAreNotRetried` | A client that is held up takes the gap for a lull in a node's refusals. Inferred from the error. | `TestAClientsOwnDelayIsNoLull` |
| Five tests on real processes | A data race: a fetch read a segment that the loop rewrites at each sync. | `TestAFetchSharesNothingWithTheLog` |
| `TestCrashKeepsAPrefix` | A data race: opening storage walked a version of Pebble's that a compaction was taking apart. | Nothing surer: 60 more runs did not show it, even unfixed |
| `TestANodeThatHasNotJoinedRefusesRedisCommands` | The test's own: it let go of a port, and something else took it. It now reserves one as local clusters do. | |
| `TestLongQueuesAreDecided` | The test's own: 10 s of wall time, under the race detector, beside two other suites. | |
| `TestOneRangeCannotUseUpTheLimits` | The test's own: it filled a range with reads, which give up after 4 s of trouble and make room. With 12 copies on one core, 1 passed within 45 s; with writes, all do. | |
| `TestABulkLoadIsSlowedNotRefused` | Short of CPU, the connection's overload window refused callers that were already waiting their turn. They are now let through. | **Not wholly fixed:** see below |

**Open: a bulk load can still be refused on a starved machine,** in a connection's first burst, before it has waited.
With five copies of the test on one core, under the race detector, 3 of 5 failed before and 1 of 20 after. Letting every
pipeline past the window would end that, but would change how the Redis door meets overload, which was not measured.

**Starved further, it failed for another reason, which was the test's.** At `49dfebe`, with ten copies on one core, 25 runs of 60 failed,
and in none had the window refused anything. We inferred that the nodes passed for silent, which was wrong. In 14 failures that we traced, the
first calls to fail had never been sent, and were still waiting for the first route or dial when the router's 4 s of patience ended. The
door takes in 8,000 commands before it has a route, and the lookup shares their core. A real door never meets that limit, since its
budget is 2.5 s. The test had stretched the budget to a minute so as not to time the machine, and so met the next limit, which did.
Its calls now end at their deadlines only. With ten copies on a core, under the race detector, side by side: 10 of 40 were refused before, and
none of 40 after. But 10 of those 40, all on one core that ran at half the other's pace, outlasted the test's minute. With five copies, 30 of 30 pass.

[With credits it failed again](starved-node-refuses-a-bulk-load.md), in 4 runs of 5 with five copies on a core, and now in none of 10.

**The first one.** Its status showed 2 moves running, so we first suspected that the planner had moved replicas after
"even". They were old descriptors, from before the replay. With the machine oversubscribed it failed 8 times in 108, and 0 in
36 once fixed. With applying put off for 700 ms after a start, it failed 6 times in 6, and 0 in 6 once fixed.

**The third.** Side by side on one loaded machine, before the fix three runs in ten took over 100 s and one of those gave up.
After it, the longest of 22 took 62 s.

## `TestFailedIO` on busy cores
The sweep failed in one run of `.ci/run`, and in 3 of 24 processes that repeated its cases of rewrites, drops and compactions side by side. The stack of each first failure showed three races, all in the harness. No rule of the test changed.

- The test mends the disk and judges the DB once that is idle. `AwaitIdle` missed two readers in the background: Pebble's, of new tables' statistics, and ours, of how far a flush reached.
  Their errors then arrived after the judgement. It now waits for both.
- On a dead disk, the harness holds up writes until the read that failed first has had its retries. It checked that and failed the write under separate locks, so a write could slip past.

Afterwards 192 of 192 such processes passed, at a load average of over 100.

## Under the race detector on a saturated machine
- `TestTheExcessWaitsAndIsRefusedUnsent` had a call end as unknown after its 60 s. That was the test's own: it [assumed a quick start](../measurements/test-changes.md#an-excess-on-a-slow-machine).
- **Not mended:** `TestRefusedWriteIsNotResentAtTheLastMoment`, `TestLaterRefusalsDoNotClearUnknown` and `TestARangeThatWaitsInTheNodesQueueIsNotSilent` each failed once in 60 runs, with twelve copies of their package on six cores. The first two have deadlines of a second or less.

## A table that a compaction had taken
`TestABadPageOfAnEarlierJournalCostsOneNodeNoKey` failed in CI before it had harmed anything: the table that it had chosen was gone. The node's second stop flushes the deletions of the first run's pages, which can
start a compaction, and that ended before the close in 6 of 300 cases on busy cores. Nothing was wrong with the node. The test now prepares another node in that case, so all twelve bits are still flipped and judged. 300 of 300 cases then passed.
