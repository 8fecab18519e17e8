# `drover certs` replaced a node's certificate with a client's, and the reverse

**How it showed.** An independent tester found it by reading, and a test then showed it. `drover certs client n1` overwrote the key and certificate of the node n1, which would then not start.
`drover certs node ro` put a node's certificate, with full control, into the directory of the read-only client ro.

**Cause.** Nodes and clients share their names, and any second certificate for a name counted as a renewal.

**Fix.** A name that has a node's certificate is refused a client's, and the reverse. A client's role may still change.

**Cost.** To reuse a name in that way, remove its directory first.

**Test.** `TestANameIsNotTakenFromANodeForAClientOrTheReverse`.

**Independent test.** The command refused both mistakes, and renewed a node and a client, with which a cluster then started. The test fails with the fix undone.
