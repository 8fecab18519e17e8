# A shortage ended the process while it opened its directory

**How it showed.** A tester of [the fix for a lack of descriptors](shortage-ends-the-process.md) saw a node start again, fail to open `identity.json`, and exit. So did a new node on a file system without free inodes.
Neither was taken for damage or for a copy, and no data was lost.

**Cause.** A node judged only the errors that came after it had opened its directory.

**Fix.** A lack of descriptors, room or quota there also restarts the node after a second. Its ports are closed meanwhile.

**Cost.** A node that can never open its directory for such a reason logs that each second, and does not exit.

**Test.** `TestALackOfDescriptorsAtTheDirectoryDoesNotEndTheProcess`. Both cases were run again on real processes. Neither node exited, and the new one served once there were inodes.

**Independent test.** The test fails with the fix undone. A real node kept running under each limit on descriptors from 8 to 26, and a second node on its directory still exited. With 7 or fewer the Go runtime itself ends the process.
