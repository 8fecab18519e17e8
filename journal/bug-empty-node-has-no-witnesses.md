# A node that gets no heartbeats is called live again once it holds nothing

**Still open.**

**How it showed.** In the simulator, a node gets no Raft message or heartbeat, while the control plane's calls reach it. It is declared dead and emptied, and then comes back as live. Moves to it fail, so a range keeps its old voters, and nothing is lost.

**Cause.** Nodes exchange heartbeats only while they share a range, so an empty one has no witnesses.

**What was tried.** A dead node now [tests its links](bug-dead-node-revives-unwell.md) before it asks to come back. That cures broken links, but it uses the control plane's calls, and so misses a fault that spares them.
The rest needs heartbeats with a few nodes that it shares no range with, and has not been tried.

**Test.** The script `emptied_node_without_heartbeats`, which is expected to fail.
