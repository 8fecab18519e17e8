# A large `Commit` to nodes of 0.2.0 ended as `ErrUnknown`

**How it showed.** An independent test of upgrades sent a transaction of 5 MiB to nodes that have no transactions. It took its whole deadline and ended as unknown. One of 3 MiB got `ErrUnsupported` at once.

**Cause.** 0.2.0 takes no frame of over 4 MiB, so it cannot answer, and the client sent it again and again.

**Fix.** A client refuses a transaction itself if the node's handshake shows a program without them, unless an earlier attempt may have applied.
A node's own router is exempt: its callers know the cluster's version, and its connection to itself has no handshake.

**Cost.** None: such a node cannot be in a cluster that has transactions.

**Test.** `TestALargeTransactionIsRefusedForNodesThatHaveNone`.
