# A recovery leaves out a part's log if its parent has dropped the split

Status: fixed, by [a seal that any leader can take](#a-seal-that-any-leader-can-take). What no leader has read is [an open bug](recover-omits-an-unsealed-part.md).

**How it shows.** The manual lists it as an exception. The only copy of some keys is from before they split from a range that still works. That range truncates its log before `recover --yes` begins to keep it.
The part's own logs have all its writes, but the keys get the old copy's values. Their span is listed, and the copy is marked as a leftover.

**Cause.** Nothing is left to carry the copy to the part's birth.

**What was tried.** A trial replayed over the copy any other range's log that writes to its keys. It failed in three ways, and was not kept.

| Found | Because |
|---|---|
| With logs from a range's birth only, the test still failed | We had believed that the part's log in that test begins at its birth. It begins at entry 3: the limit that truncates the parent's log takes all that is as old |
| With any log the test passed, but `TestARecoveryReplaysNothingPastADroppedWrite` failed | That differs by one write among the dropped entries, of which nothing survives. So a rule that keeps the part's writes in one also keeps them in the other, over values that the keys no longer had |
| In seeds 46 and 89 of `TestDisasters`, counters lost increments that had survived | Not traced. But a log names neither its span nor its generation, so that of an ancestor looks like that of a part, and its older writes would win |

**Why that could not work.** By the second row, a recovery with no more facts must either drop those writes or build a state that the range never had, in which a transaction can leave a counter at 2 that went from 10 to 11.
More stored facts could tell the two apart. None of these was built:

| Option | Why not |
|---|---|
| Keep the parent's entries until each part has all its copies | In the test the part has three, and loses them afterwards. Kept files can be of any age, so no bounded log reaches back to them all |
| Begin each part's log with its records, and a digest of its data | Each split would wait for a scan of the range. And by the first row, that entry is truncated with the split |
| Keep only plain puts and deletes from beyond the gap | We first wrote that each key would then have a value that it once had. But a log also has the puts that a lock or a session refused, and nothing beyond the gap says which |

**Fix.** Both objections to the second option were to its moment. So the digest is now taken at the part's first write, and nothing waits for it.
The leader freezes a view of the range, proposes the write, hashes the view in the background, and then logs a *baseline*: the hash, and the range's records as they were.
That entry follows the first write, so no truncation takes it and leaves the write.

When a replay has no more entries, it hashes its data over the span of each later baseline. If they match, it has exactly the range's state, and goes on from there, transactions and deadlines included.
The records have the generation, so an ancestor is never taken for a part. Merged and rebuilt ranges get baselines too.

**Cost.** A new kind of entry, from cluster version 0.4.0 on. A leader reads each new range once, and storage keeps what is overwritten meanwhile.
A range that has only ever been a transaction's participant has no session to show a write, and is read once by each leader that writes to it. A recovery reads all logs of the dead ranges that have no sound copy.
The script `merge_offer_comes_twice` showed that the entry could make a range give up a merge, so a range that is about to merge logs none.
It also hid two kept bugs. `txn_renews_behind_a_lock` now lets it pass first. The saturated growth caught its bug in only two draws of four, and now runs three.

**Two gaps closed in 0.5.0.** In 0.4.0 up to 2 s of rest followed each read, so 64 waiting ranges could keep deleted keys' space for over two minutes. A leader therefore took no baseline beyond 64, or on a nearly full disk.
The rest was the fault: it saves no work, since a range is read once. Now a node reads its new ranges one after another without it, and skips none.
The price is one busy background worker, and overwritten data that stays, for as long as a crowd of new ranges takes to read. That was not measured with large ranges.
We first dropped the rest only while over 64 waited. But the last 64 then waited as long as ever, and a change of leader would have cost their baselines.

**What that left.** A part without a baseline. For one that 0.3.0 first wrote to, no fix can exist: see the second row above. An independent review upheld that proof.
A leader also logged none if it lost the range before it had read it, if its read ended during a transfer of leadership or a merge, or if the range was born with 64 KiB of locks.

**Tests.** `TestARecoveryReplaysAPartWhoseParentHasDroppedTheSplit`, `TestARecoveryReplaysNothingPastADroppedWrite`, and `TestAReplayFromBaselinesGivesWhatTheReplicasHad`, whose 20 seeds all fail without the fix.
`TestARecoveryListsAPartWithoutABaseline` demands the copy's value, in a span that is listed as a leftover.
`TestARecoveryReplaysAPartThatWasFirstWrittenInACrowd` and `TestARecoveryReplaysAPartThatWasFirstWrittenOnATightDisk` fail with the rules of 0.4.0.

A real node kept old files, split, took 500 MB into the parent, a put and an increment into the part, and then got a bad block there. `recover` used to lose both writes, and now keeps both. With a write in the gap it keeps neither, as before.

## A seal that any leader can take
The first three ways had one cause: the hash was of a moment that only one leader's memory held. We had taken it that the hash must be of the data *before* the first write.
It need not. A replay can start from the range's records without any proof, and be judged later: if it comes to the hash of any later state, it has that state.

So the baseline is now two entries. The *origin* has the records. It needs no read, and precedes the first write, which therefore cannot commit without it. Applying it leaves a record in the range's state, which says that a *seal* is owed.
Any leader that finds that record hashes the range as it is then, and logs the hash with its index. That deletes the record. A restart, a snapshot and a split all carry it.
The seal covers sessions and locks too, since a test of a value that was later overwritten leaves its trace only there.

An origin leaves out locks of over 64 KiB, and the replay takes them from the copy. If the copy lacks them, the dropped entries wrote to the part's keys, and the seal tells.

| Rejected, on paper | Why |
|---|---|
| Followers hold a view too | Each needs a timer to let go of it, and a restart of all three loses it |
| The first write waits for the hash | It closes all, but every split of a busy range would stop its writes for a read of the whole part, and for those of all parts that are queued before it |
| A split waits until its range is sealed | The replay would stay within one log. But a hot range could not split behind a queue of reads |
| Hash each part before the split, and note the last write to it meanwhile | It closes all too, and no write waits. But every split does, also into parts that are never written, and merged and rebuilt ranges would still need the present way |

**It also gains** that no view is held while a range waits for its turn, so a crowd of new ranges keeps no overwritten data. And a dropped write that the part has overwritten by its seal no longer costs the log.

**Cost.** One more entry for each new range, and a record while it is unsealed, from cluster version 0.5.0 on. Until then leaders log the old kind. A recovery replays a log that it may then discard.

**The limit.** All copies of the part's data are lost after its first write, and before any leader has read it to its end. The disks then hold the same as if the dropped entries had written to it, which is the second row of the first table.
Only the two designs above that make something wait would close that. The span is listed.

**Tests.** `TestARecoveryReplaysAPartWhoseFirstLeaderDiedBeforeItsBaseline`, `TestARecoveryReplaysAPartThatWasSealedLate` and `TestARecoveryReplaysAPartThatWasBornWithLargeLocks` fail without the fix.
`TestARecoveryListsAPartThatWasNeverSealed` holds the limit, and `TestARecoveryReplaysFromABaselineOfVersion4` the old kind.
