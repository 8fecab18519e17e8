# A repeated `init` can found a second cluster

Ended in 0.3.0: [`init` needs its whole list](../decisions/serving-only-when-whole.md). What follows is the record from before, whose proof assumed that one node must be able to begin alone with a list of three.

**How it showed.** A tester of the operator's tools ran `init` on the first of three nodes before the others were up, and wrote a key. That node went down, the others started, and `init` was run again.
It printed a warning and exited with 0. The new cluster said that the key did not exist, and the first node then refused to start.

**Cause.** `init` passed over the addresses on the join list at which nobody answered.

**Fix.** The first address on the list must answer, or be the node's own. `init` waits 5 s for it, and [has it found the cluster](init-is-unknown-to-the-first-node.md). So of nodes with the same list, any two runs meet at that node, which refuses the second.
A majority would do as well, but then one node could not begin alone.

**Cost.** A cluster cannot be founded while the first node on its list is not up. Start that one first, or change the list.

**What is left.** The first node's disk is wiped, all the others are down, and `init` is run on it. It then has an empty directory, the same flags, and silence at every other address. That is exactly what it has
in a new cluster whose other nodes are not up yet. No rule can refuse the one and allow the other, so `init` goes on, and names the silent addresses. Nodes whose lists begin differently can also each found a cluster while they cannot reach one another.

**Why no more of the list is required.** That would refuse the wiped node, but also the new cluster, and [the guide](../../docs/operating.md#deploy) promises of the nodes after the first that they "may come later".
A flag to tell the two apart would make the plain `drover init` fail where that guide and 0.1.0 have it succeed. A list of three of which one answers is the same in both, so a majority is no exception.
`TestInitIsRefusedWhileTheFirstListedNodeIsDown` and `TestInitNamesTheListedNodesThatDoNotAnswer` begin with just such an `init`, and need it to succeed. So does `foreignNode` in `tools/check`.
No program can pass those and the test that is expected to fail.

**Test.** `TestInitIsRefusedWhileTheFirstListedNodeIsDown`. `TestInitIsRefusedOnAWipedFirstNodeWhileItsClusterIsDown` shows what is left, and is expected to fail.

A tester of the fix ran `init` with host names, an advertised address, no list, and lists that leave out the node itself, and ran `drover up`. All still work.
