# `verify` said that all replicas agree, without having read the last keys

**How it showed.** An independent tester suspected it. An independent check put a stray key at the end of one replica, and split the last range about fifteen times a second. Some runs of `verify` then succeeded.

**Cause.** A range that splits between its listing and its check hides keys from that check. The next round finds them, unless their range does the same. After six rounds `verify` ended, and reported only the checks that had failed.

**Fix.** A node answers with the span that its checksum covers. Keys that no check has covered are reported as not checked, so the command fails.

**Cost.** Under such splits `verify` must be run again. The answer has a new field, which 0.1.0 ignores. A range whose voters all run 0.1.0 is taken to cover what was listed, as before.

**Test.** `TestVerifyDoesNotPassKeysThatKeepSplittingOff`. It depends on a race, so without the fix it does not fail every time.

An independent tester ran `verify` 41 times on sound clusters: under a sequential load with ranges of 1 MiB, amid drains and up to 20 splits a second, with bounds that are not text, and beside 0.1.0. It never reported keys as split off.
Three runs failed for a range that moved or changed leader in the last round, and one of 30 without the fix failed for a busy range. The test failed in four runs of four without the fix, and passed in 17 of 17 with it, nine of them on one crowded core.
