# A range whose leader had a full disk was called healthy

**How it showed.** In the simulator, with seeds 82022825 and 83082606, the status said healthy while a full leader refused every write. An independent tester then filled the disk of an idle range's leader, on three real nodes.
`status` still said healthy after 20 s, `wait` returned, and the range took no write once another node was killed. With a follower's disk filled instead, the range was short of replicas.

**Cause.** A voter is missing if its leader says so, and a node reports the full disks of its peers but not its own. So a leader's own voter always counted. A full leader hands over only when a write comes, and only if it can.

**Fix.** The planner takes a leader's voter for missing if a live node of the range finds its disk full. The node does not report that itself, since a planner of 0.1.0 would take it for a node that cannot replicate.

**Cost.** Such a voter is replaced after `dead-after`, as a full follower is.

**Test.** The script `status_sees_a_full_leader`. Both seeds pass with this change at the commits where they failed, and on real nodes `status` named the node and `wait` blocked.

**Independent test.** The script fails with the fix undone. On real nodes, 3 disks of 3, 4 of 4, 3 of 4 and 3 of 5 were filled for far longer than `dead-after`. `status` counted every voter on them as missing, and no range as unavailable.
Replicas moved only to nodes with room, and no move was begun when there was none. Every read and delete was right, within 0.3 s. `wait` returned within 3 s of room being made, and no key was lost.
