# A key expires up to ten minutes late after a restart

**Open.**

**How it shows.** A key has five minutes to live, on a quiet range. All nodes restart after four, and two minutes later it can still be read. A key also does not age while its range has no leader. [The promise](../docs/guarantees.md#how-late-a-key-may-expire) allows both, but a lock or a login then outlasts its time.

**Cause.** No wall clock is trusted, so a range knows only the time that its log records. A quiet range records it every ten minutes.

**What was tried.** Recording it more often while a deadline is near was not yet tried. Time without a leader cannot be counted without trusting a wall clock.

**Test.** The script `restart_makes_no_key_late`, which is expected to fail.
