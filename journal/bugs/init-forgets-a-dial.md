# `init` forgot that a cluster had dialed

**How it showed.** `TestInitRightAfterAStartFoundsNoSecondCluster` once founded a second cluster, 1.3 s after the wiped node's start.

**Cause.** A peer's dial counted for a second, and a peer that is refused waits for a little longer before the next. Doubling that, and the first wait, left 0.75 s for any delay of the peer.

**Fix.** After one dial, `init` waits for evidence: a greeting or another dial, and then refuses, or 5 s without either, and then goes on.

**Cost.** Where a cluster is wiped one node after another, `init` may wait for 5 s after the last has gone, where it waited for 2.
A cluster that has not dialed at all within a second of the node's start is still not seen, unless one of its nodes is on the `--join` list. No wait could tell that from no cluster.

**Test.** `TestInitWaitsForAPeerThatIsSlowToDialAgain`.
