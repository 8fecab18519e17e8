# A bad sector in one payload costs the store if it cannot be written again

**How it showed.** A tester of the fix made one sector of a large value in a stopped node's log fail both reads and writes, on ext4. The start retired the store, in two runs of two. Version 0.1.0 kept it.

**Cause.** A start [rebuilds a bad payload](lone-replica-loses-an-entry.md) and writes its page. It took a failure of that write for damage to the whole log, although the log opens without the page.

**Fix.** It then opens the log without the rebuilt page (`useParity`), so the sector costs one entry again.

**Cost.** Such a start reads the log once more.

**Test.** `TestARebuiltPayloadThatCannotBeWrittenCostsOnlyItsEntry`.

A tester read the fix, and saw its test fail without it.
