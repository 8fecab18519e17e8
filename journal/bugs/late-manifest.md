# A late manifest destroys the next backup in that place

**How it showed.** The write of `manifest.json` hung. The command was ended and run again, which succeeded, and deleted the first try's files. The first write then landed, and the backup was damaged.

**Cause.** The manifest was written by a plain replace.

**Fix.** It is never replaced: a directory uses `link`, and S3 `If-None-Match`. Storage that refuses those gets a plain write, and some services ignore the header. Nothing can stop a late write there,
so a backup that finds the index of an earlier try also stores its manifest as `replaces-ID`, with that try's ID. A restore that finds that try's manifest goes by this copy.

**Cost.** A new kind of file, only after a try that was interrupted in its last moment.

**Test.** `TestALateManifestDoesNotSpoilTheBackupThatFollowed`, `TestALateManifestLeavesASoundBackupWhereNothingStopsIt`, `TestABackupNeedsNoConditionalWrites` and `TestAFileThatIsPutOnceIsNotReplaced`.
