# `verify` said that all replicas agree, without having read the last keys

**How it showed.** An independent tester suspected it. An independent check put a stray key at the end of one replica, and split the last range about fifteen times a second. Some runs of `verify` then succeeded.

**Cause.** A range that splits between its listing and its check hides keys from that check. The next round finds them, unless their range does the same. After six rounds `verify` ended, and reported only the checks that had failed.

**Fix.** A node answers with the span that its checksum covers. Keys that no check has covered are reported as not checked, so the command fails.

**Cost.** Under such splits `verify` must be run again. The answer has a new field, which 0.1.0 ignores. A range whose voters all run 0.1.0 is taken to cover what was listed, as before.

**Test.** `TestVerifyDoesNotPassKeysThatKeepSplittingOff`. It depends on a race, so without the fix it does not fail every time.
