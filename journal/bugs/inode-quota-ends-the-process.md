# A node exited once its quota of inodes was used up

**How it showed.** An independent tester of [the fix for a lack of inodes](shortage-ends-the-process.md) started a node on a FUSE file system that acted like a used-up project quota: it said that no inode was free, and refused new files with `EDQUOT`.
The node exited with "disk quota exceeded". Before it had begun to ask such a file system for a file, it waited for room.

**Cause.** Only `ENOSPC` counted as a refusal of that file.

**Fix.** `EDQUOT` counts too. The tester's node now waits, and serves its key once there is room.

**Cost.** None.

**Test.** `TestADiskThatRefusesAFileLacksInodes`.

**Independent test.** The test fails with the fix undone. An independent tester read the fix and found nothing wrong, but did not run it on a file system that says it has no free inodes.
