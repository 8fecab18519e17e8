# A quota that ran out at Pebble's manifest ended the process

**How it showed.** An independent tester of [the restart at a used-up quota](shortage-ends-the-process.md) started one real node at `8958266` under `strace`, with `-e inject=openat:error=EDQUOT` and a `-P` for each next name of `store/data/MANIFEST-*`.
Both times it exited with "MANIFEST create failed: ... disk quota exceeded". No key was lost. No real quota was tried, since the kernel had none for tmpfs.

**Cause.** Pebble hands a manifest's error to `Fatalf`, which kept only the text. So the node found no `EDQUOT` in it, and `statfs` showed room.

**Fix.** The error of a file that could not be created for a lack of room or descriptors is kept whole. A failed write or sync is treated as before.

**Cost.** None.

**Test.** `TestAQuotaAtTheManifestIsToldAsSuch`. In the tester's case the node now keeps starting again, and has its key afterwards.

**Independent test.** The test fails with the fix undone, and a real node kept starting again if its manifest could not be created. But it [still exited at the manifest's copy, and at a write](shortage-beside-a-manifest-ends-the-process.md).
