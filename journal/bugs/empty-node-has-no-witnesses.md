# A node that got no heartbeats was called live again once it held nothing

**How it showed.** In the simulator, a node got no Raft message or heartbeat, while the control plane's calls reached it. It was declared dead and emptied, and then came back as live. Moves to it failed, so a range kept its old voters, and nothing was lost.

**Cause.** Nodes exchange heartbeats only while they share a range, so an empty one has no witnesses. A dead node [tested its links](dead-node-revives-unwell.md) before it asked to come back, but only with the control plane's calls.

**Fix.** A dead node asks to come back only if a heartbeat has reached it in the last 3 s. Otherwise it sends a few members one that wants an answer (`Store.Hail`), as every version gives, and tries again in a second.

**Cost.** A dead node that holds nothing comes back about a second later. One that gets heartbeats, and loses only Raft's messages, still comes back.

**Test.** The script `emptied_node_without_heartbeats`.

A tester of the fix restarted a dead and emptied node, also among nodes of 0.1.0. It was live again within 1.3 s each time.
