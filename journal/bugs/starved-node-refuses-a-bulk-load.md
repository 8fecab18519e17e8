# A starved node refused some of a bulk load

**How it shows.** docs/redis.md says that a deep pipeline is read more slowly, and never refused for its depth. With five copies of `TestABulkLoadIsSlowedNotRefused` on one core, under the race detector,
4 runs of 5 got a few `TRYAGAIN` among 40,000 replies. With two copies none did.

**Cause.** A command waits for credit for a second at most, and for less while others are being refused.

**What was tried.** A key queue's call now queues again while it has over 3 s left. That test gives its commands a minute so as not to time the machine, and passes unchanged: 10 runs of 10.
It changes nothing for a real Redis port, whose commands have 2.5 s because common clients give up at 3. A longer wait there would send writes with too little time for their answers, and end them as `UNKNOWN`.

**Fix.** A command that waits for credit behind others of its connection is no different from the next one, which waits unread and loses no time by that. So it queues again while an earlier command is open,
and its 2.5 s begin anew whenever one succeeds. That was already the rule behind commands of the same key. A command with nothing open before it is refused after a second as ever, which is not for the pipeline's depth.

**Test.** `TestABulkLoadIsNotRefusedByAStarvedNode`.
