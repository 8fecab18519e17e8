# A lack of descriptors or a quota still ended the process, at the files beside a manifest

**How it showed.** An independent tester of [the fix for a quota at a manifest](quota-at-a-manifest-ends-the-process.md) started a real node under each limit on descriptors from 10 to 28. With 19, 20 and 21 it exited.
So it did if `strace` made `EDQUOT` the result of creating the manifest's copy, or of a write to the manifest, its copy or `SYNCED`. No key was lost. No real quota was tried.

**Cause.** Only the error of the manifest's own creation was kept whole. A new manifest also opens its copy, `SYNCED` and the directory, and a quota of blocks shows only at a write.

**Fix.** `Fatalf` keeps every error whole that comes of a shortage. The engine stops as before, and the node starts again, as it already did on a disk that `df` shows as full.

**Cost.** None.

**Test.** `TestAShortageAtAnyStepOfAManifestIsToldAsSuch`. In all the tester's cases the node now keeps starting again, and has its key afterwards. That tester wrote the fix.

**Independent test.** The test fails with the fix undone. Another tester started a real node under each limit on descriptors from 8 to 26, and with `EDQUOT` from its syncs, `pwrite64`, `renameat`, `mkdirat` or `fallocate`. It never exited, and kept its key.
