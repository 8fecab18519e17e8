# A forwarded `RENAME` never applied, and broke the link between two nodes

**Who found it.** An independent test of the core. Anchors had caused it, and no release had it.

**How it showed.** A node that could not reach a leader went through a follower. Every `RENAME` of a key with a time to live then ended as `UNKNOWN`, and the leader logged `dropped a connection` with `malformed encoding`.
That link also carries Raft, so other clients' calls failed too.

**Cause.** The follower runs such a program, and forwards its Commit. The leader validated that as a client's request, which may have no anchor. It did so while decoding, where the only way to object is to close the link.

**Fix.** A forward is validated as a node's request, and by the store, which answers an invalid one. A program's Commit is the only forward that has not passed a port's own validation.
The decoder's other checks are of form, or of Raft's invariants, and the simulator passes every message through them.

**Why our checks missed it.** The simulator runs no programs, and no test of real nodes forwarded a rename. Nor did any read the logs for that line: a dropped link comes back at once.

**Tests.** `TestEveryCommandPassesThroughAFollower` sends each command on keys alone, in a `MULTI` and in a script. Its first draft sent one at a time, and ran out of time.
`TestAForwardIsValidatedAsANodesRequest`. Every test of real nodes, and `chaos`, now fails if a node has logged that line of a peer. The simulator still fails on an invalid forward, now as it is sent.
