# A node whose appends are lost is made leader again and again

**How it showed.** A node's appends were lost while its heartbeats and its other messages passed. It gave up its leaderships after 2 s. Ten seconds later the planner gave it its share again, and those ranges
took no write for 2 to 3 s. That repeated while the fault lasted, with pauses that doubled up to 80 s. It was found by our own fault tests.

**Cause.** The node abstained for a time, and not until the fault had ended. Only a leader sent appends, so it could find that out only by leading.

**Fix.** When that time is up, the node sends each peer a *trial*: an append of 16 KiB to a range that does not exist, which the peer's store answers. It abstains until half of its live peers have answered one within 2 s, and tries again every 10 s.
Until the cluster has version 0.2, time alone ends an abstention.

**Why it is safe.** A trial reaches no replica, and so no log, term or lease. Abstaining only orders campaigns and refuses transfers: a node that abstains still leads a range that has no other leader.

**Cost.** A node leads again up to 10 s after its fault has ended. A fault that hits only one range's appends passes the trial.

**Test.** The scripts `mute_node_is_given_no_leader` and `mute_node_leads_once_heard`.

A tester of the fix dropped large packets on real nodes, and found that [a trial cut off a follower that was needed](trial-silences-a-needed-follower.md), which is mended.
