# A backup does not give up on storage that hangs

**How it showed.** With an S3 server that never answered an upload, the command had printed only "backing up" after three minutes.

**Cause.** Only a limit of 15 minutes ended a call, and four had to fail. A call that was stuck in a mount also kept one of the node's two slots.

**Fix.** A node fails a call to storage that has made no progress for [a minute](slow-storage-taken-for-hung.md), not counting waits for the pace, and leaves it behind without its slot or its buffer. The command gives up a minute after the first such failure.
The same holds for a restore. A process has at most 256 calls to storage, so those that are stuck use up no more threads than that.

**Cost.** Storage that takes over a minute to answer, or to sync 1 MiB, is now taken to have failed.

**Test.** `TestABackupGivesUpOnStorageThatDoesNotAnswer` and `TestStorageThatHangsFailsAndStorageThatIsSlowDoesNot`.
