# Scouting failed scripts that would have succeeded without it

Status: fixed. It was in no release.

**Who found it.** An independent test of [turns and scouting](../decisions/turns-for-programs.md).

**How it showed.** Nothing was lost, and 0.5.0 ran both scripts without a failure.
- A script looked back for the latest day that has a count, in five stores: 605 undeclared far keys. With no fault and no other client, 10 calls of 10 got `TRYAGAIN`.
- A script read `GET(cache..i) or GET(archive..i)` for 400 keys, all in the cache. While the archive's range was down, 7 calls of 7 failed.

**Cause.** A run that scouts sees false values, and we had trusted what it did on them in all but its reply.
It had the whole deadline, although a loop that ends at a key which exists never ends in it. And all that it met was then read as if the program needed it, so any failure there ended the program.

Our tests showed four more of the kind: a stuck key in a sound range, a lost race's footprint, a loop that spins on a missing key, and a long start that each scouting repeats.

**Fix.**
- What an earlier run has met is only a hint. None is read until a run needs one, and then the next 127 go beside it. Those that fail or lag are left out, and their range gets no more but beside a key of its own.
- Scouting has a deadline of its own, which also bounds its waits. It may take what it has saved, 25 ms, and an eighth of the run's wait. The work that will be done again is charged first.
- No error of a run that has scouted is the program's. A run that is short of the node's memory after hints runs again without, as one that is too large did. A core is kept from one run to the next. No test covers these last two.

**Options that we thought through, and did not build.**

| Option | Why not |
|---|---|
| Only a bound on unread keys | It stops neither a loop that meets no new key, nor a long start |
| Give up hints once a read of one is slow | Each call would hold its queue for 250 ms while the other range is down |
| Read hints only in the needed key's range | A footprint in many ranges would take a round trip for each, during a turn |
| Move the deadline by the time lost | The rest of the client's time is for the commit |

**Figures.** Both clusters ran at once on three cores of a crowded machine. The fix had three runs, and the others one.

| Script | 0.5.0 | Before | After |
|---|---|---|---|
| The search | 0.21 to 0.27 s | 10 of 10 failed | 0 of 30 failed, in 0.20 to 0.36 s |
| The cache, with its archive down | 0.14 to 0.19 s | 7 of 7 failed | 0 of 21 failed, in 0.14 to 0.26 s |

So scouting gains neither of them anything on loopback, and the second is a little slower. We did not trace why.
BullMQ with 1,000 due jobs, 5 ms away, ran 834 of 1,001 in one run, with no error. An earlier run had 925, under another load, and 0.5.0 had none.

**Cost.** Scouting in vain still takes time: by its budget up to 25 ms and an eighth of the wait for single reads. A script that needs nearly all of its 1.9 s without scouting can miss that.
Only scouting beside the true run, on another core, would be free of that.

**Tests.** `TestASearchForAKeyThatExistsEnds`, `TestScoutingInVainCostsLittle`, `TestAProgramDoesNotDependOnKeysThatItOnlyScouted` and `TestAProgramDoesNotDependOnAStaleFootprint` all failed before.
