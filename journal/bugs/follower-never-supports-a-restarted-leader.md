# A follower never supported a leader that had just restarted

**How it showed.** In the simulator a node restarted and was handed a leadership at once, while its heartbeats to one follower were 400 ms late.
That follower counted as "not acknowledging" for the rest of the term, long after the delay had ended. The lease rested on the other follower alone.

**Cause.** A follower [ties a term to its leader's boot](late-append-outlives-its-boot.md), and took that from the last heartbeat. A transfer does not wait out the 1.2 s that follow a start,
so that heartbeat could be a recent one of the boot before. Every later message of the term then seemed to come from before the restart.

**Fix.** A leader goes on asking a follower that does not support it, while the late messages of an ended boot run out. So a message is believed if it comes 600 ms or more after the first that was doubted.
To support a leader is always safe.

**Cost.** Late messages that trickle in for that long bind a follower again, until the range map frees it.

**Test.** The script `restarted_node_leads_before_its_heartbeat`.
