# A new node joins another cluster, and serves its data

**Found by** a study of 0.4.0, which replayed other stores' bug reports.

**How it showed.** Eight new nodes listed two addresses of their cluster, and one that another cluster had by then. Four joined the other one, passed `/readyz`, and answered `GET` with its data. No log said anything.
Separate certificate authorities prevent it.

**Cause.** `tryJoin` shuffled the answers, and took the first member.

**Options.** Going by the majority of the list is a guess, and the wrong one serves a stranger's data. Comparing only one round's answers is not enough either: the node tries five times a second, so it would join the other cluster as soon as its own missed a round.

**Fix.** A node that does not know its cluster remembers which one last answered at each listed address. While those differ it joins none, and logs them. An address is forgotten when a node without that cluster answers there, or at a restart.

**Limit.** A node that has only ever heard the other cluster cannot tell that it is the wrong one.

**Test.** `TestAnEmptyNodeThatHearsOfTwoClustersJoinsNeither` failed before.
