# `recover` from a kept member list bars the survivors of a later recovery

**How it showed.** A cluster grew from one node to four, `recover` gave up the fourth, and the others were killed. The first lost its log and both copies of its member list. `recover` through it, which named only it as lost,
exited with 0 and gave a key its old value. The two others, a sound majority, then retired their stores. A tester of [the fix that names the stores that were seen](kept-list-hides-newer-nodes.md) showed it in two runs of two.
Without the first recovery the command was refused.

**Cause.** The kept list had one node, and took the bar of the first recovery, which raised its next ID past the two. An unlisted store below that ID counts as removed and forgotten, so nobody had to name them.

**Fix.** If a list has a recovery's bar but not its record, that recovery's survivors do not count as forgotten. A node that answers with such a kept list names them, so each must answer, or be named in `--lost`.

**Cost.** The operator may have to name a survivor of that recovery that has since been removed.

**Test.** `TestAListFromBeforeARecoveryGivesUpNoneOfItsSurvivorsUnasked` and `TestAKeptListComesWithTheSurvivorsOfALaterRecovery`. The run above is now refused, and keeps its write.

A tester read the fix and found nothing wrong, but did not run it on real processes. With the fix undone, its tests fail.

**Independent test.** On real processes `recover` was refused, and the write kept, in that case, also without `sightings.json`, and also after two newer nodes had replaced the other survivors.
