# A fork goes unnoticed if what would show it is gone

**Closed.** [An old disk does not vote](../decisions/every-start-is-in-doubt.md), so no fork is made, unless an operator trusts one or a machine is put back with its memory. Both are stated assumptions. The comparing of boots between witnesses, and its test, are deleted. What follows is the entry as it was.

It begins with [a copy of blocks that has voted](copy-of-blocks-votes.md), and is what [three](fork-goes-unnoticed.md) [earlier](fork-outlasts-its-evidence.md) [fixes](boots-are-told-too-late.md) left.

**How it showed.** The authors of those fixes found it by reading. No run has shown it. The copy is down when the witness returns, and one of these holds:
1. Nobody has the boot that the witness saw any more, and the logs show nothing either.
   - The boot is gone if the copy has started 4,096 times since (16,384 divided by the number of nodes ever seen, if that is less). It is also gone if its peers ran 0.1.0, which notes only the latest, or if it did itself, and started 32 times.
   - The logs show nothing if the entries have been dropped, and with them the record of how their term began, which lasts for 16 terms and is not saved before an upgrade is finished. Nor do they if the witness did not know that the lost entries had committed.
2. The upgrade from 0.1.0 is not finished, and the leader, or every other witness, still runs that version. It tells no sightings of third nodes, and compares no logs.
3. Every peer that admitted the copy failed to save its boot, or took over 500 ms, and restarted before it had.

The witness then follows the others. Nobody is warned unless committed entries conflict. If both histories had an election in the same term, replicas may differ.

**Cause.** Take two runs. In one, B restarts while A is down, and votes for C. In the other, an old copy of B does. If C has kept only B's later boots, it tells A the same in both.
If the logs show nothing either, A could keep its log in the second run only by setting it aside in the first, in which the cluster is sound. Any limit on what is remembered leaves such a pair, so no fix is possible for the first case.

In the other two, replicas now [compare with every leader that can answer](fork-needs-a-suspect.md), which finds one term with two leaders. What is left of them needs a leader that runs 0.1.0, which cannot be changed, or logs that show nothing, as in the first case.
A witness that gets a snapshot or its removal before any append [now compares too](fork-is-replaced-unseen.md). It cannot if its own data is damaged, if it crashes just as the snapshot lands, or if no member answers in time.
To refuse a boot that cannot be saved would close the third case, and was not built: a node whose disk is full or has stalled
could then reach no peer that has restarted, so one such disk and one restart would take a range's majority.

**Test.** `TestAForkIsFoundBesideAWitnessOfTheFirstVersion` is expected to fail.
