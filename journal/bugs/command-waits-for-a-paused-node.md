# A command waits for as long as a node is paused

**How it showed.** A tester of the operator's tools paused the node that had taken a `move --wait`. The command still waited after 100 s, and so did `recover`.
A tester of the fixes to `recover` then paused another survivor while it rebuilt, with the same result.

**Cause.** A change may take any time, so its call had no deadline, and a recovery's long steps had one of a day. The kernel of a paused node keeps its connections alive.

**Fix.** Such a call pings its node every 2 s, and ends as unavailable when eight pings in a row go unanswered. `verify` and `recover` then try again, as they do if the node is killed. Other commands fail, and say that the change may yet happen.

**Cost.** A command gives up on a node that cannot answer for about 16 s, even if it would have gone on later.

**Test.** `TestAChangeWaitsOnlyWhileItsNodeAnswers`. The paused survivor was tried only by hand: `recover` ended after 22 s, named it, and succeeded once it had woken.

A tester of the fix ran moves of 40 s with TLS, on 0.1.0, and with the planner paused, and backups of a minute. None was cut short.
