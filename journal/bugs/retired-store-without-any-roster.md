# A retired store cannot be recovered if no copy of the member list is left anywhere

**How it showed.** A cluster's only node lost its log, `roster.json` and `roster-copy.json`. `recover` refused, although the data could be read. With `identity.json` gone too, `init` made a second cluster over the data.
It was found as what [an earlier fix](retired-store-without-a-roster.md) had left.

**Cause.** A recovery takes from the list who must answer, which node IDs are free, and its own number. Only those three files said that the directory had been in a cluster.

**Fix.** Such a node answers the census with the list from its kept copy of the system range, after replaying the kept logs over it (`recovery/keptlist.go`). The last recovery's number comes from the retired store's identity, if that is later.
A node that has set aside a store bootstraps no cluster, and takes its cluster's ID from that store if nothing else has it.

**Cost.** The first census on such a node reads its kept logs. If those are lost too, the list is as old as the last flush, like that of a node that was away: give `--addr` every address.
A node that never held the system range still needs a list from a peer. To use a directory for another cluster, empty it; deleting the three files is no longer enough.

**Test.** `TestARetiredStoreIsRecoveredWithoutAnyRoster`, `TestAStoreIsRecoveredWithoutItsIdentityOrAnyRoster` and `TestAKeptListNamesTheOtherNodesAndTheLastRecovery`.

A tester took the log and both files from one node of three. With an old kept list, [`recover` barred the two others](kept-list-hides-newer-nodes.md), which is mended.
