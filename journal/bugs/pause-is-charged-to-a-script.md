# A pause of the node gave a quick script the error for running too long

**Who found it.** An independent test of the Redis port.

**How it showed.** A script of 2 ms got `ERR ... it ran for over 500ms` in 3 of 12 pauses of 0.6 s. Nothing was changed, but programs retry only `TRYAGAIN`.

**Cause.** A script's time is the clock's, less its known waits.

**Fix.** The clock is read every thousand steps, and at most 0.1 s is counted between two readings. A script that is slow with few steps is still stopped, at its sixth.
A thread's CPU time would be exact, but a goroutine changes threads. To run it again would double the cost of every script that really is too slow.

**Test.** `TestAPauseOfTheNodeIsNotChargedToAScript`.
