# A blocking pop that was sent again lost a job in silence, also on the same node

**Who found it.** An independent test of [the fix for resends](a-resend-after-a-timeout.md).

**How it showed.** Ten busy workers sent `BRPOP q 2`, gave up after 3 s, and resent on a new connection. Through four pauses of their node, 31 jobs were lost, with no error. With `RPOP` each such loss showed as `UNKNOWN`.

**Cause.** A command is compared with the late batches once it has been built. One that blocks runs while it is built. So its first copy was never remembered, and its second had popped before the comparison.

**Fix.** It is compared before its first run. Its client means to wait, so each run is judged by its own age, and one that finds nothing is forgotten. Otherwise every idle worker would count as late, and one that left would cost another an `UNKNOWN`.

**Cost.** Two more turns of the connection's lock for each run.

**Tests.** `TestABlockingPopThatIsSentAgainLosesNoJobInSilence` failed before. `TestAWorkerThatLeavesAnEmptyQueueMakesNoOtherSuspect` holds the other side.
