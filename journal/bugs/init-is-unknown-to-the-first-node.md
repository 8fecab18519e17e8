# An `init` that the first node never heard of allowed a second

**How it showed.** An independent check reported that `init` hangs if the first node on the `--join` list runs 0.1.0. On real processes it waited a minute and failed, the old node exited as too old, and a cluster ran without it.
With only new nodes, the first was killed just after `init` had founded a cluster on the second. It was restarted alone, and `init` on it founded another.

**Cause.** [The guard against a second cluster](init-founds-a-second-cluster.md) needs the first node to know of the first cluster. That node had only to answer, and learned of the cluster later, by joining it, if it could.

**Fix.** The node that receives `init` checks its list, and then asks the first node on it to found the cluster. That node's disk therefore knows before any other. `init` is refused, and changes nothing, if a listed node that answers runs an older version.

**Cost.** A new call between nodes. The first listed node becomes `n1`, wherever `init` is run. To begin a cluster with mixed versions, run `init` on an old node, as before.

**Test.** `TestInitIsRefusedBesideAnOlderNode` and `TestInitOnAnotherNodeIsKnownToTheFirst`.

**Independent test.** A tester ran `init` on the second, third and an unlisted node, with host names, with the first node 2 s late or the third absent, on a node of 0.1.0, and from that version's command. Each founded one cluster, and a second `init`, tried on all five nodes of three clusters, was refused.
On the unlisted node the earlier build had failed after a minute, and then allowed a second. Of twelve races of two or three commands, ten had one winner, and two had none, after which another `init` succeeded. No document promises which node becomes `n1`.
One thing no longer works: if the lists differ, the founder's own first node must be up too. `init` names it, and changes nothing. That guards against a second cluster, and the guide gives all nodes one list, so it was left.

**A second independent test.** One to three nodes were killed during `init` and restarted, with up to five more `init`s before, during and after, at any node. The program from before the fix was left with a node outside the cluster in 4 tries of 30. With the fix, all 80 tries ended in one cluster of three.
