# A client with a password keeps all slots for handshakes

**How it showed.** In an independent check, one connection with a read-only password left a node unable to answer any TLS handshake, on any port. No release had this bug.

**Cause.** [The bound on second ClientHellos](second-client-hello-needs-no-slot.md) took any record with certain bytes for the node's request for one. But a client knows its connection's key, and the Redis port
repeats the name of an unknown command, so it can make a reply look like that. If it then logged in, the connection took a slot with each write, and kept it for as long as it was idle.

**Fix.** Only a connection's first record counts as such a request, and any later one but a ChangeCipherSpec ends the wait for the second ClientHello.

**Test.** `TestAClientCannotKeepTheTurnsForHandshakes`.
