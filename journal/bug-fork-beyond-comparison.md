# A fork goes unnoticed if what would show it is gone

**Open.** It begins with [a copy of blocks that has voted](bug-copy-of-blocks-votes.md), and is what [two](bug-fork-goes-unnoticed.md) [fixes](bug-fork-outlasts-its-evidence.md) left.

**How it showed.** The authors of those fixes found it by reading. No run has shown it. Both histories had an election in the same term, the copy is down when the witness returns, and one of these holds:
1. The fork began before the upgrade from 0.1.0 was finished. That version notes only a peer's latest boot, compares no logs, and cannot read a record of how terms began.
2. Nobody has the boot that the witness saw any more. The copy has started 4,096 times since (16,384 divided by the number of nodes, if that is less), or went down before its notes had followed its handshake.

Replicas may then differ, and nobody is warned unless committed entries conflict.

**Cause.** Take two runs. In one, B restarts while A is down, and votes for C. In the other, an old copy of B does. If C has kept only the number and nonce of B's new boot, it tells A the same in both.
Logs whose entries are gone show nothing either. So A could keep its log in the second run only by setting it aside in the first, in which the cluster is sound. Any limit on what is remembered of boots leaves such a pair, so no fix is possible for the first case, nor for all of the second.
The moment between a handshake and its notes could be closed by a longer handshake, once an upgrade is finished. That was not tried.

**Test.** `TestAForkIsFoundBesideAWitnessOfTheFirstVersion` is expected to fail.
