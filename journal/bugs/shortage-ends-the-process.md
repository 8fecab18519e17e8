# A lack of file descriptors or inodes ended the process

**How it showed.** An independent tester of the core lowered a running node's limit on descriptors, and read a key whose file was not open. The node exited. So did one that started on a file system without free inodes. No data was lost.

**Cause.** A node starts again by itself after a lack of room, which it judged by free blocks and by the error. A lack of descriptors was neither, and Pebble hides the error of a manifest that it cannot create.

**Fix.** A lack of descriptors, or a quota that is used up, restarts the node after a second. A file system with fewer than 16 free inodes counts as full, so the node waits for room. One that says it has none is asked for a file, since some without a limit always say so.

**Cost.** A node whose limit is too low for good logs that at each start, and does not exit.

**Test.** `TestALackOfDescriptorsDoesNotEndTheProcess` and `TestADiskWithoutInodesHasNoRoom`. Both cases were run again on real processes, and the node served again once the lack had ended.

**Independent test.** The test for descriptors fails with the fix undone. The one for inodes covers only the threshold. A node under writes had its soft limit cut to between 30 and 4 descriptors, then its hard limit to between 30 and 12, and ran and restarted with 0 to 20 free inodes.
It never exited, set nothing aside, and lost no confirmed write. With a hard limit of 8 it cannot open `identity.json` as it starts again, and exited with that reason, [which is mended](shortage-at-the-directory-ends-the-process.md).

A second tester made a file system say that it has no free inodes. The node started if it took files all the same, and waited if they failed with `ENOSPC`.
But asking for a file had [missed a quota](inode-quota-ends-the-process.md).

A third tested the restart at a used-up quota by reading, and by [the whole check](../measurements/independent-check-of-promises.md) at `8958266`, which has full disks but no quota. It sets nothing aside, and pauses for a second each time.
One real node also had `EDQUOT` injected. It started again if Pebble's file of options was refused, but [exited if the manifest was](quota-at-a-manifest-ends-the-process.md).
