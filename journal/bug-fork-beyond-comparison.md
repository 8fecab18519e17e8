# A fork goes unnoticed if what would show it is gone

**Open.** It begins with [a copy of blocks that has voted](bug-copy-of-blocks-votes.md), and is what [a fix](bug-fork-goes-unnoticed.md) left.

**How it showed.** The author of that fix found it by reading. No run has shown it.
1. Both histories had an election in the same term, and the logs cannot be compared: one side has dropped the entries where they join, as after more than `log-retention` of writes, or the leader runs 0.1.0. The status warns, but no store is set aside, and replicas may differ.
2. The copy started 32 times or more before any peer admitted it, and is down when the witness returns. Nobody is then warned unless committed entries conflict.

**Cause.** A checksum needs the entries. A handshake tells 32 boots.

**Fix.** To take what cannot be compared for a fork would set sound stores aside, since an idle range's log is usually empty. A running checksum in each range's state would do for the first, and a longer handshake for the second. Both are new formats, and were not tried.

**Test.** `TestAForkWithinOneTermIsKeptOnceItsEntriesAreGone` is expected to fail.
