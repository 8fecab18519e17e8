# A restore of a prefix showed parts of transactions, and brought deleted keys back

**Who found it, and how it showed.** An independent test of default settings: during `restore --prefix`, an `MGET` saw half of an `MSET` of the backup. Once the command had ended, all was there.
By reading: a part that was loaded again, after a failure or by a resume, also brought back a key that the first try had written, and a client had deleted since.

**Cause.** The keys were written one by one, into ranges that served.

**Fix for an empty target.** A backup does not know which keys a transaction wrote, so only all keys at once will do. The restore splits at the prefix's bounds, and closes the ranges between them with the gate of a whole restore.
That gate already passes through splits, merges and recoveries. Its number says that it is only a fence, which scans and backups pass, since one closed prefix must not end a cluster's `SCAN` or its nightly backup.
The number that opens it is first put into the record of whole restores. So `--dismiss` of any version opens it, and so does a recovery for a range that it rebuilds from a copy with an earlier fence.
At first it opened the latest too, and an independent test saw a half-loaded target serve after `recover`. That one now stays: `TestARecoveryLeavesAHalfRestoredPrefixClosed`.
The record says when the opening begins, and nothing is loaded after that.

**Fix for `--add`.** Its target is in use, and stays open. Each batch of up to 512 keys commits with a receipt, on the condition that this is absent, so no later try writes them again. The receipts are deleted at the end.
A client can still see some batches before others, which is [an open bug](restore-with-add-shows-parts.md).

| Rejected | Why |
|---|---|
| A fence by keys, in each range's state | No split is needed. But every read, write and part of a transaction would be tested against it, and the neighbours' reads in those ranges would go through the loop |
| A fence for `--add` too | The way to bring back a few deleted keys would take a live prefix down, for as long as its backup takes to read |
| A ticket for each key, as collections have | A put and a transaction for each key, and a second reading of every part |

**Cost.** An empty target cannot be used until the restore has ended or is dismissed, also if its command dies. Each restore leaves two boundaries for a day. It waits for cluster version 0.6.0.
With `--add`, keys are locked for the time of their batch's commit, and a node that sees a receipt begins to look for garbage, as it does at a page.
300,000 keys of 200 bytes took 3.4, 5.1 and 4.6 s into an empty target, where they had taken 3.5, 3.6 and 4.6. With `--add` it was 3.6, 5.1 and 4.8 s against 4.2, 5.3 and 5.1. That is three nodes on three cores of a crowded machine.

**Tests.** `TestARestoreOfAPrefixShowsNoPartOfATransaction` and `TestAPartThatIsLoadedTwiceRevivesNoKey` failed before. `TestARestoreOfAPrefixThatIsInterruptedAsItOpensRevivesNoKey` has the last step.
Three older tests wrote to the target of an interrupted restore. Two now demand that this is refused, and the third leaves it to its half with `--add`.
