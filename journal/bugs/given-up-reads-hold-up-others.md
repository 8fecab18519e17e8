# Reads that had been given up held up others for minutes

**How it showed.** `.ci/run` at `23d6144f`, under the race detector: in `TestNoClientExhaustsANode/unread_forwarded_scans` a valid read waited for 60 s, and 90 s after the last client had left, the leader still owed answers.
It did not repeat in 28 runs of that case, so the cause is from reading, and from the test below. That it is this run's cause is not proved.

**Cause.** Forwarded reads pass the loop, as do those that find no lease. Once cleared they are served in order, a page at a time, and a range may hold 16,000. Unlike the pool for reads under a lease, that path never looked at a deadline.

**Fix.** A read that has waited there for 2 s, and whose deadline has passed, is answered as expired and not read.

**Cost.** None is known. A flood with far deadlines is still served in full.

**Test.** `TestAReadDoesNotWaitForOthersThatWereGivenUp`. Without the fix its last read waits for 50 s.
