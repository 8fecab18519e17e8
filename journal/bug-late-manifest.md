# A late manifest destroys the next backup in that place

**How it showed.** The write of `manifest.json` hung. The command was ended and run again, which succeeded, and deleted the first try's files. The first write then landed, and the backup was damaged.

**Cause.** The manifest was written by a plain replace.

**Fix.** It is never replaced: a directory uses `link`, and S3 `If-None-Match`. Storage that refuses those gets a plain write, and some services ignore the header. Nothing can stop a late write there,
so the files of a try that has written its index are no longer deleted. Its late manifest then gives a sound backup, though it is the earlier try's.

**Cost.** A try that is interrupted in its last moment leaves its files behind.

**Test.** `TestALateManifestDoesNotSpoilTheBackupThatFollowed`, `TestALateManifestLeavesASoundBackupWhereNothingStopsIt`, `TestABackupNeedsNoConditionalWrites` and `TestAFileThatIsPutOnceIsNotReplaced`.
