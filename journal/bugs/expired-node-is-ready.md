# A node whose certificate had expired was ready

**How it showed.** A tester of the fixes to readiness let the certificates of one node, of all three, and of an only node expire. No peer or client could connect to them,
but `/readyz` went on answering 200 to a probe that does not judge certificates, as that of Kubernetes does not.

**Cause.** The links for Raft outlive a certificate, so the node was not cut off. And its port counted as open, since it accepted connections before their handshakes failed.

**Fix.** `/readyz` judges the node's own chain of certificates, so an expired authority counts too. It passes again within a second of a renewal.

**Cost.** A check of a signature for each probe. A load balancer now also keeps away the Redis clients that do not judge the node's certificate, which it could still serve.

**Test.** `TestANodeWhoseCertificateHasExpiredIsNotReady`.

A tester of the fix read how it meets a change of authority and a node without certificates, saw the test fail without it, and found nothing.
