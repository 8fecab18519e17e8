# One bit of the manifest or the journal costs all of a node's data

**How it showed.** In three ways, each on a cluster of one node, where all 20 ranges could then not be read and `drover recover` found "no copy":

- A bit flipped in a stopped node's manifest, or in the table of its journal of records.
- A bit flipped there while the node ran. It went on serving every key, until the scrub found the bit and restarted it.
- A bit flipped in pages of an earlier journal, which had been deleted. A `Get` that meets a deletion reads on into older tables.

**Cause.** Every replica depends on those files, and there was one of each.

**Fix.** Each now has a copy beside it (`engine/copies.go`), which a salvage or a recovery puts in its place. The manifest's copy gets each edit once that is synced, and so also shows a rotten last record
for what it is. The scrub checks the copies too. Before it reports a bad manifest it writes the copy afresh from memory, so a running node outlasts damage to both.

Copies of files were chosen over copies of keys, which version 0.1.0 would leave stale. A file's copy has its number, and 0.1.0 ignores it.

**Cost.** A second write and sync for each edit of the manifest, and its size in memory: about 4 MiB at most, or more in a store of very many files. Each table of the journal is written twice. Speed was not measured.
A table gets its copy a moment after it is written, or at the next start, and none while the disk is down to a quarter of its reserve. Files that 0.1.0 wrote have no copy until this version has opened them.

**Test.** `TestDamageToTheManifestOrJournalOfAStoppedStoreCostsNothing` and the others in `engine/copies_test.go`, `TestWhatTheScrubFindsInTheManifestOrJournalCostsNoData`, `TestABadPageOfAnEarlierJournalCostsNoData`. On real processes:
`TestOneBitOfAStoppedNodesManifestOrJournalCostsNoKey`, `TestTheScrubDoesNotCostOneNodeAllItsKeys`, `TestABadPageOfAnEarlierJournalCostsOneNodeNoKey`.
