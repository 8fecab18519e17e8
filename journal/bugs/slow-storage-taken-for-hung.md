# Storage that is slow to answer is taken for hung, and no backup to it succeeds

**How it showed.** An S3 server took each part at once, and answered after 25 s, as a gateway in front of a slow link does. Every try failed with "no progress for 20s". Before [hung storage ended a backup](backup-waits-for-hung-storage.md), S3 was allowed a minute.

**Cause.** Progress shows only while the content is being handed over. The limit was cut to 20 s so that the four failures which end a job would not take too long.

**Fix.** The limit is the minute that the documents give. Two such failures of one task end the job, if no other task has advanced between them.

**Cost.** A command gives up on hung storage after two minutes, and not 80 s. One request that hangs costs a minute before it is tried again.

**Test.** `TestABackupWaitsForStorageThatIsSlowToAnswer` and `TestStorageThatHangsIsTriedTwice`.

A tester of the fix read it for variants, undid a part of it to see a test fail, and ran its test on real processes twice on a busy machine. That found nothing.

Another backed up real nodes to an S3 server that answered after 45 s, and to one that hung once. Both backups succeeded. With one that always hung, the command gave up after 121 s.
