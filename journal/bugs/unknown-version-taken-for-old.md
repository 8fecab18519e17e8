# A node that had just started took its cluster for one of 0.2.0

**How it showed.** An independent check got `ERR a transaction or a script needs cluster version 0.3.0, and this cluster is at 0.0.0` from a node that was restarting. An `MSET` at that moment would have gone key by key, without a word. No release had this.

**Cause.** The Redis port opens before the control plane is given the node's identity, and until then the version was zero, which is below every gate.

**Fix.** The control plane starts with the version that the directory has recorded. Only a node that has never joined knows none, and it answers such commands with `TRYAGAIN`.
The other gates are either tested by a store, which opens later, or choose an older format, which is safe. That of `drain` had the same moment, and the same fix.

A wrong guess: that `upgrade finish` also returned before the nodes knew. A step that told each was added, and taken out again, since the planner already does so.

**Tests.** `TestAnUnknownVersionIsNotTakenForAnOldOne`, and the case `restarts` of `TestTransactionsOnARealCluster`.
