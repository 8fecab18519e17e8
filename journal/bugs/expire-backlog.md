# Pipelines of `EXPIRE` on long values left a range unwritable for half a minute

**How it showed.** Twelve connections pipelined `EXPIRE` on 50 keys of 1 MiB for 8 s, and hung up. Of 40,000 commands 385 were served and 5,628 ended as `UNKNOWN`. A small write then took 18 to 30 s, with no load at all.

**Cause.** A leader bounded its unapplied entries by their bytes in the log. `EXPIRE`, `PERSIST`, `GETEX` and `APPEND` take 50 bytes there, and have every replica rewrite the whole value.

**Fix.** A leader also bounds such writes by the values that it expects them to meet: 128 MiB for a range, and under twice that for its node (`replica/rewrites.go`). A value that is in memory counts for its length.
Any other counts for as much as the longest that the range has lately rewritten, and at least 128 KiB. A write without room waits for up to 250 ms, and is then refused as overload.

A plain limit of 256 was tried first. With syncs of 25 ms it refused 24,555 of 40,000 `EXPIRE` on values of one byte.

**Cost.** At most 1,024 such writes to values that are not in memory are in flight for a range, and 128 under a new leader. Other writes of the range wait behind one that has no room.
The load above is still more than the range can do. In one run 14,655 were served, 419 ended as `UNKNOWN`, and the small write succeeded at once. [Such outcomes are a known issue](overload-ends-redis-writes-unknown.md).

**Test.** `TestFewRewritesOfLongValuesEnterTheLogAtOnce`, on real processes `TestARangeAnswersAfterPipelinesOfExpireOnLongValues`, and against too strict a limit `TestDeepPipelinesOfExpireOnShortValuesAreNotRefused`.
