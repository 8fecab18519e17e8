# A node passed `/readyz` behind a firewall that spares open connections

**How it showed.** A tester of [the fix](blocked-port-is-ready.md) dropped only new connections to a node's `--listen` port, as most firewalls do. No client could connect, and the node stayed ready.

**Cause.** The peer that tried the port used a connection that was already open, and the check itself kept that from ever going idle.

**Fix.** The peer first opens a new connection (`Agent.dialAt`). Behind the same rule the node now fails `/readyz` in about 4 s.

**Cost.** One connection every 2 s for each node, with a handshake under `--certs`.

**Test.** `TestAPortThatTakesNoNewConnectionIsUnreachable`.
