# A forwarded write that died with its connection waited out a second

**How it showed.** One packet in fifty between one node and its peers reset its connection. Through the sound nodes' Redis ports, some ranges failed commands as `UNKNOWN` for up to 8 s.

**Cause.** When a router's stream to the leader broke, it asked a replica to forward, often over the link that had just broken. The transport reported the loss, but only the replicas were told.
The forward waited for its timeout of 1 s, and three such losses used up a command's time.

**Fix.** The report of a loss answers the open forwards to that node at once. A write is answered as unknown, since only its answer may have been lost, and is retried under the same ID.

**Test.** The script `forward_dies_with_its_connection`.
