# A sound store was set aside if a snapshot or its removal came first

It begins with [a copy of blocks that has voted](copy-of-blocks-votes.md). No write was lost.

**How it showed.** An independent tester found it by reading, and unit tests show it. A node guards its log, and its range has left it too far behind, or has replaced it. The whole store was set aside with a warning of lost writes, although the others had all its entries.

**Cause.** Only an append could show that a guarded log agrees.

**Fix.** How the terms began can show it too (`Openings.Cover`): the guarded log's last term began alike in both, with a write or after a term that did, and the other's next term began after that log's end.
A snapshot already carries that record. A replica that is told of its removal asks the range's members for theirs, and stays until one answers. If the record does not show it, the store is set aside as before.
A replica that has the record now keeps it up even before it hears that the upgrade is finished, so that no term is missing between two others.

**Cost.** A guarded replica outlasts its removal by a round trip, or while no member answers, and takes no snapshot for a later replica meanwhile. `Sum` with term zero is that question, and a guarded replica sends it only once the upgrade is finished. [What is left](sound-store-behind-an-old-leader.md).

**Test.** `TestAGuardedLogTakesASnapshotThatHasItsEntries`, `TestAGuardedLogIsRemovedIfTheOthersHaveItsEntries` and `TestOpeningsShowWhetherAStateHasAnotherLog`.

**Independent test.** By reading and by undoing: the tests of the snapshot and of the removal each fail with their half undone. No way was found to give up a guarded entry that the others lack. Neither path was shown on real nodes.
