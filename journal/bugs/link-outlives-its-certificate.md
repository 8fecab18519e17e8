# A link outlived its certificate, and any connection its authority

**How it showed.** A review found it. The links that a node's certificate had opened for Raft and heartbeats worked on after it had expired. And when an authority was taken out of `ca.crt`, or expired, all that it had let in stayed until the nodes restarted.

**Cause.** Links were judged only in the handshake, and other connections again only [when a certificate of their chain expired](connection-outlives-its-certificate.md).

**Fix.** That timer is now `quota.CertificateWatch`, which also judges the other end every 3 s, by the present `ca.crt`. It watches all that a port has accepted, both ends of a link, and what else a node has dialed as a member.
A port checks signatures again only if the file has changed or some certificate has expired. A clock that is set back to before a certificate began ends nothing.
The Go client judges a node only in the handshake, as other clients do.

**Cost.** **A node whose renewal is missed is now cut off when its certificate expires,** and a cluster stops if all are, until they are renewed. So is a node whose clock jumps past that time. New clients could not connect to it before either.
After a renewal in time, links are dialed again at the old expiry, and a snapshot that is under way starts again. Under two Redis writers, all links of three nodes were replaced so, and then again for a new authority: none of 6,670 writes failed.
Each TLS connection has a timer that fires every 3 s.

**Test.** `TestALinkEndsWithItsCertificate`, `TestALinkEndsWithItsAuthority`, `TestWhatANodeHasDialedEndsWithItsAuthority` and `TestAConnectionEndsWithItsAuthority`.

**Independent test.** A tester ran 18 Redis counters on three real nodes. A renewal left no gap over 0.3 s at the old expiry (1.0 s beside two nodes of 0.1.0), and a change of authority by the documents none over 0.5 s. No count was wrong.
After a missed renewal the cluster stopped, and answered within 2 s of getting new files. [A half-copied `ca.crt` closed links](half-copied-authorities-close-links.md), which is mended.
