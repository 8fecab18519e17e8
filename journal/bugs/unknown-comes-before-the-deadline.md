# The Redis port could say `UNKNOWN` before the write's deadline

**Who found it.** We did, in checking that the port keeps [the new promise](../decisions/reads-after-a-deadline.md). A Redis client cannot know a deadline, so the error itself must mean that it has passed.

**Cause.** When the oldest command on a key runs out of time, all behind it end too, although they were read later and have later deadlines.
A write in doubt also ends at once if a retry is refused as forgotten, or for a full disk, or if its client has closed.

**Fix.** The router's error carries the deadline (`router.OpenFor`), and the port holds the reply until then. That is never beyond the 2.5 s that the command had anyway.
A write whose value was lost has applied, and does not wait. To hold it in the router would have been shorter, but would make every other caller of a key queue wait too.

**Test.** `TestNoWriteEndsAsUnknownBeforeItsDeadline`, for plain writes, pipelines, `EXEC`, scripts and `SCRIPT FLUSH`.
