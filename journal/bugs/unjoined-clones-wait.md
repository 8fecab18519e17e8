# Copies of a directory that never joined wait for ever

**How it showed.** A machine's image was taken after the node had started once, and before it joined. The first machine from it joined. The second logged "this data directory is a copy of its own", and waited.

**Cause.** All had the same token, which names a request to join, and the planner refuses a second holder of one. Had the first been down, both would have got one node ID.

**Fix.** A directory without an ID records the address at which its token was drawn, and draws another if it starts elsewhere.

**Cost.** A node that crashes in the moment of joining, and returns at another address, leaves an empty member to be drained.

**Test.** `TestCopiesOfADirectoryThatNeverJoinedAllJoin`.
