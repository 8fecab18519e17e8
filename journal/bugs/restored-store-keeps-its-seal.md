# A store that is copied back over its own files is not noticed

**How it showed.** After `cp -r backup/store dir/` the node started with its old data, and was not [in doubt](copied-directory-votes.md).

**Cause.** That leaves `LOCK` alone, and writes the mark just as the node does.

**Fix.** The seal also has the change time of `store/identity.json`, which is written once. A tool that skips unchanged files and sets no times, as `rsync -r --inplace` does, still leaves
[no more trace than a copy of blocks](copy-of-blocks-votes.md).

**Test.** `TestASealOutlastsARestartButNoCopy`.
