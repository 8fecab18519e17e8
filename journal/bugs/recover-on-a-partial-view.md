# `recover` through a node that has been away bars the live survivors, and brings back old data

**How it showed.** n3 was down while n4 and n5 joined and every key was written again. n1 and n2 were then lost. `recover --lost n1,n2 --yes`, asked through n3, took n3 for the only survivor.
It exited with 0, having replaced ranges that still worked. Every key had its old value.

**Cause.** The census asks the nodes that its first node knows of. The member list was only ever pulled, and n3 knew nobody from whom to pull it.

**Fix.**
- The list is [sent to nodes that are behind](returning-node-finds-nobody.md), also to one that has retired its store. A node that has just started listens for 5 s before it takes a census.
- The census also asks every address in `--addr`, and every unlisted node that has asked for gossip with a newer list, as 0.1.0 does.
- The command greets each address in `--addr` itself. If a store of the cluster answers it there, and does not answer the census, the recovery is refused before anything has changed.
- A barred store that finds itself missing from the list retires, and keeps its files. It used to ask for an empty directory.

A survivor that cannot reach the asked node, or no longer has its address, and that is not in `--addr` either, [cannot be found](recover-cannot-find-an-unknown-survivor.md): no message passes between them. The documents say to give them all.

**Cost.** `recover` waits until its node has run for 5 s, unless that is the planner, and up to 2 s for addresses that are silent. The request has a new field.

**Test.** `TestRecoverFindsTheSurvivorsThatJoinedWhileItsNodeWasDown`, `TestRecoverThroughANodeThatHasJustComeBackKeepsTheLatestWrites`, `TestRecoverAsksEveryAddressThatItIsGiven`
and `TestARecoveryIsRefusedIfTheCommandReachesANodeThatItDoesNot`. In package `control`, `TestARecoveryAsksAnUnlistedNodeThatGossipsWithANewerList` and `TestAStoreThatARecoveryOverlookedIsNotToldToWipeItself`.
