# `backup` exits with 0 although its manifest went to another disk

**How it showed.** One node of four saw other storage at the URL, and led no range. Of 60 backups about 40 exited with 0, and about 10 of those lacked their manifest or index, which was on that node's own disk.

**Cause.** A node checked that it saw the backup's `unfinished` file only before it wrote a part. The index and the manifest went to any node, unchecked.

**Fix.** Every write checks for that file. Every live node is also asked for it at the start, so that such a backup always fails, and at once. At the end the command reads the manifest and the index back, as a restore would.

**Cost.** One more call to each node, and one reading of the index. A call has a new field.

**Test.** `TestABackupThatSucceedsHasItsManifestInTheSharedStorage` and `TestAManifestIsWrittenOnlyWhereItsBackupWasBegunAndOnlyOnce`.
