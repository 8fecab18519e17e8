# A hostile client can close the connections of one with its credential, and slow all others

**How it shows.** A client opens more connections than the node allows, and the idle ones of another with the same credential are closed; without `--certs`, those of the same host. In [floods of a node with two cores](../decisions/node-bounds.md), new connections also took up to 3 s, other nodes' among them, and writes to other ranges up to about 1 s.

**Cause.** Connections are counted for each credential, and CPU is not shared out at all. Peers and clients come in by one listener.

**Fix, in part.** Among a credential's idle connections, those of the host that has the most are now closed first. That costs a count for each host. A host with a large pool in use can so lose a connection between two requests, while smaller hosts keep idler ones.

[The ledger](../decisions/ledger.md) divides credit and room by credential, so a flood of requests on many connections gets one share of a node. Handshakes are not divided so.

**What is left.** Two clients with one credential on one host look the same to a node: it has nothing more to count by. A hog that has a request open on every one of its connections still makes an idle one go first.
Shares of the CPU and a listener for peers would be new features, the second with a port of its own, and were not tried.

**A stated assumption.** At its limit a node must close a connection or turn the newcomer away. Among clients that look alike, either can hit the modest one, and the second lets a hog lock all others out.
No design can tell which is which, so docs/guarantees.md asks for a credential or a host for each.

**Test.** `TestAHogEvictsNoClientThatSharesItsCredential`. `TestClientsThatLookAlikeLoseTheIdlestConnection` shows the rest. The delays depend on the machine, so no test shows them.

**Independent test.** A tester read the change, and found no fault. The first test fails with it undone. It was not tried on real nodes.

On a real node with TLS and 128 MiB, an independent tester opened 500 Redis connections from one address, beside 20 idle ones from another with the same certificate. All 20 stayed open, where none did before the fix. From the same address all 20 were closed, as is said above.
