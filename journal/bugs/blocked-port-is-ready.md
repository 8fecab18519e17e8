# A node whose port was blocked passed `/readyz`

**How it showed.** A review found it, and a test showed it. A node to whose `--listen` port nothing could connect, while its own connections passed, stayed ready. It still routed Redis commands, but native clients could not reach it.

**Cause.** Readiness asked whether the node reaches others, and not whether it can be reached.

**Fix.** Every 2 s a node has a peer call its port. If that fails it asks several. It fails `/readyz` if twice in a row at least two answer that they could not, none could, and the port has accepted no connection meanwhile.
So one peer's fault, a pause or a flood does not count. It goes on routing Redis commands.

**Cost.** Two small calls every 2 s for each node. The check shows what peers reach, and not what clients do. It needs two other nodes that run 0.2.0.

**Test.** `TestANodeThatNobodyCanDialIsNotReady`.

A tester of the fix dropped and rejected packets, healed that, and paused the node. It was right each time, except behind [a rule that blocks only new connections](firewalled-port-is-ready.md).
