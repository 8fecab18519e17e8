# A client's connection outlived its certificate

**How it showed.** A review found it, and a test showed it on the Redis port: a certificate that had expired was still served, on a connection that it had opened in time.

**Cause.** A certificate was judged only in the handshake.

**Fix.** All three ports shake hands through `Account.Secure`, which now closes the socket when the certificate expires.

**Cost.** A timer for each such connection. A client that has renewed its certificate, but kept its old connections, loses them at the old expiry, and must connect again.
The links that carry Raft and heartbeats [followed later](link-outlives-its-certificate.md).

**Test.** `TestAConnectionEndsWithItsCertificate`.

A tester of the fix let all nodes' certificates expire under writes. No write failed, with or without a renewal in time. But the control plane's connections end too, so without one the planner called the others dead until they were renewed.
