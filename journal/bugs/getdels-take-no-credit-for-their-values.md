# A burst of `GETDEL`s of long values ended as `UNKNOWN` with no fault

**How it showed.** An independent check ran `pipeline-large-values` on two cores. Of 100 `GETDEL`s of 1 MiB on 100 connections, 77 to 100 ended as `UNKNOWN`. Such a one [may have removed its value](getdel-in-doubt-loses-its-value.md).

**Cause.** The router judged a write by its request alone. So each took the credit of a small write, all were sent at once, and all ran out of time together.
Their answers also came back within the Raft connection, 256 KiB at a time, and not on the connection for large calls.

**Fix.** The router guesses how long an old value will be, from the latest answers, and begins with the longest. Such a write takes credit for that, and the connection for large calls if the guess is large.
The excess waits unsent, and gets `TRYAGAIN` if its time runs short. The scenario then passed three runs of three on two cores, with no `UNKNOWN`.

**Cost.** In those runs 70 to 110 of the 360 commands got `TRYAGAIN`. A Redis port's first few such writes are sent at most 32 at a time to each node, however short their values are. So are the next few after a long value.
The first of them also opens the connection for large calls.

**What is left.** A burst of long values that follows short ones is still sent at once, since nothing has shown their length. That is part of [the open bug](overload-ends-redis-writes-unknown.md).

**Test.** `TestWritesThatReturnOldValuesPayForThem`.

**Independent test.** Twenty pipelines of 2,000 `GETDEL`s or `GETSET`s of short values took 0.5 to 0.7 s, and 0.4 to 0.6 s before: on a new node, and just after long values. So did pipelines in which one value in 400 had 1 MiB.
On two cores, 100 `GETDEL`s of 1 MiB that followed short ones all returned their values, but so they did before. No answer was wrong or refused. The test fails if the credit is left out.
