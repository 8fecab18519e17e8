# A read-only client can make every later backup unrestorable

**How it showed.** Readers scanned from bounds of 4,097 bytes, which is allowed, until a range split by load at one. `backup` and `restore --check` then succeeded, but `restore` always failed: "a key of 4097 bytes is too long".

**Cause.** The bound of a scan was sampled as if it were a key. The backup lists where ranges begin, and the restore passed them all to `split`.

**Fix.** A sample is cut to the greatest length of a key. A restore leaves out a split that is longer, which saves the backups and clusters that have one already.

**Test.** `TestAReadOnlyClientCannotMakeBackupsUnrestorable` and `TestABackupRestoresAfterALoadSplitAmongTheLongestKeys`. For earlier backups, `TestABackupWithBoundsThatAreNoLongerWrittenRestores`.
