# A connection outlived an expired intermediate certificate

**How it showed.** An independent tester found it by reading, and a test then showed it. It takes an authority of the operator's own.

**Cause.** [The timer that closes a connection](connection-outlives-its-certificate.md) looked only at the first certificate of the chain.

**Fix.** The chain is judged again whenever one of the certificates that the client showed expires, and the connection is closed if it fails. So a spare certificate in a bundle closes nothing.

**Cost.** Up to five more checks in a connection's life. The expiry of a certificate that is only in the node's `ca.crt` still closes no connection.

**Test.** `TestAConnectionEndsWithAnIntermediateThatItNeeds`.

**Independent test.** A connection to a real node's Redis port outlasted a spare intermediate, and was closed when the one that it needed expired. The test fails with the fix undone.
