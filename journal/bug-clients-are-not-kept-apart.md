# A hostile client can close the connections of one with its credential, and slow all others

**Open.**

**How it shows.** A client opens more connections than the node allows, and the idle ones of another with the same credential are closed; without `--certs`, those of the same host. In [floods of a node with two cores](node-bounds.md), new connections also took up to 3 s, other nodes' among them, and writes to other ranges up to about 1 s.

**Cause.** Connections are counted for each credential, and CPU is not shared out at all. Peers and clients come in by one listener.

**What was tried.** Counting by host within a credential, shares of the CPU, and a listener for peers were not yet tried.

**Test.** `TestAHogEvictsNoClientThatSharesItsCredential`, which is expected to fail. The delays depend on the machine, so no test shows them.
