# A bad line in `passwords` kept a node from starting again

**How it showed.** An independent tester appended a comment to `passwords` on three nodes. They logged it and served on. After a restart all three exited, and the cluster was down until the files were edited.

**Cause.** At the start, any error in that file was fatal. Only the reload skipped bad lines.

**Fix.** The start reads the file as the reload does: it logs the error, and only the lines that could be read are valid.

**Cost.** A node with a bad or unreadable file says so in its log, and no longer by refusing to start.

**Test.** `TestABadLineOfPasswordsIsSkippedAtTheStartToo`. The tester's cluster now serves after its restart.

An independent tester reran that case, and found the cluster serving after its restart. The test fails with the fix undone.
