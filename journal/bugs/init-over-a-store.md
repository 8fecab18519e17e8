# `init` founds a new cluster over a node's own store

**How it showed.** One bit was flipped in the `identity.json` of a cluster's only node. `status` advised `drover init`, which succeeded. The data was then another cluster's, and `recover` would not read it.

**Cause.** Only the identity was asked whether the directory had been in a cluster. A node that was still starting, or had retired its store, gave the same advice.

**Fix.** A directory that has a `roster.json` belongs to that cluster. Its node refuses `init`, tells its peers, so that they refuse it too, and joins no other cluster. Its messages point to the other nodes, and then to `recover`.
`init` names the addresses on the join list that do not answer, since a cluster may be there. A node that finds another cluster on its join list no longer advises an empty directory.

**Test.** `TestInitIsRefusedOnANodeThatHasAClustersFiles` and `TestInitNeedsEveryListedNode`.
