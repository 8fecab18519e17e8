# A control call that arrives twice makes `verify` accuse sound replicas

**Found by** a study of 0.4.0. `bench thousand`, on a saturated machine, ended with 14 ranges whose replicas "differ" at indexes 3 and 4.

**How it showed.** A relay held one connection's answers for 1 s, in an idle cluster of three. 10 of 16 runs of `verify` said `DIFFERS`, for 12 to 40 of 120 ranges, and the undisturbed run after each never did. 0.3.0 did so in 6 of 8.

**Cause.** After 250 ms without an answer, package `rpc` looks for a detour and repeats the call. Each caller had to know whether that was safe, and choose `CallOnce` if not. Five had not:

| Call | The second time |
|---|---|
| `checksum` | One nonce is in the log twice. Some replicas are asked before the second entry and some after, and `verify` took unequal indexes for damage |
| `history` | The first had emptied it. A drain of the planner's node lost 39 of 39 events |
| `execute` | A move that has begun is refused, so the planner counts a failure and frees the move's place. A late cancel, which ignored its generation, could end a later move |
| `trust` | The operator reads "was not in doubt", and gets no list of ranges |
| `report` | Its events and latencies count twice, also when the reporter itself sends them again |

**Options.**
- `CallOnce` for all. For `checksum` that gave 0 of 8. But a link that breaks in mid-call then costs the answer, and with it the history.
- A rule in each handler: answer with a copy of the history and drop duplicates, accept a move that is under way, and so on. Each is new logic, and `execute` needs one for every kind of operation and every stage that it may have reached.
- **The server keeps the answer.** Tries already carry the ID of their call, also from 0.4.0. The handler runs once, goes on if its try is given up, and every try gets its answer. Chosen: one mechanism, and no new format.

**Fix.** One table, `onRepeat`, says of every call whether it is idempotent, has its answer kept, or is never repeated. It replaces `CallOnce`. Answers are kept for 30 s, or until later ones take 8 MiB.
- A report that is sent again is another call, with more in it. So its events and vitals are numbered, from version 0.5.
- A cancel checks its generation.
- `verify` compares only checksums at one index, and tries the others again under a new nonce. That covers leaders of 0.4.0.
- In noisy times the simulator makes one in twenty of its calls between nodes twice.

**A near miss.** The proof that a node's kept files may be deleted took "no mismatch" for agreement. With unequal indexes no longer a mismatch, it would have passed without a comparison. It now asks for agreement.

**Found later,** by seed 1046 of `TestSeeds` at `e3d92e38`: a repeat from before a node's restart came after its first report since, and was counted again. The planner now keeps the numbers of the last two runs (`TestARepeatFromBeforeARestartCountsNoEventAgain`).

**Left.** An event whose report was taken by one planner, and sent again to the next, is still listed twice. The simulator has no operator's calls, so real nodes test those.

**Tests.** `TestARepeatedCallGetsTheFirstAnswerAndDoesNothing` and `TestACancelOfAnEarlierMoveEndsNoLaterOne` failed before. See also `TestWhatIsReportedTwiceCountsOnce`, `TestOnlyChecksumsAtOneIndexAreCompared` and `TestEveryCallSaysWhatARepeatDoes`.
