# A replayed TLS handshake stops a cluster

**How it showed.** With no credential, 200 connections to each node replayed a recorded handshake. In 20 s a client that was already connected had no write served, and the nodes lost each other.

**Cause.** The handshake held 69 certificates, of which 68 bore the name of the first one's issuer. The built-in check tried the key of each, which took 160 ms, outside the slots that bound handshakes.

**Fix.** The ports ask for certificates, and `contents.verify` checks them: at most six, from the authority down, so that no signature is checked with a stranger's key.
Roles now come from the certificates of a finished handshake. A caller without a role has all rights on a port without TLS, so a port with TLS refuses it on every lane.

**Cost.** A chain of more than six certificates is refused, also as a node's own.

**Test.** `TestStrangersCertificatesDoNotStarveACluster` and `TestNoSignatureIsCheckedWithAStrangersKey`. `TestPortsJudgeChainsAsTheBuiltInCheckDoes` holds the check against the built-in one,
and `TestTLSAdmitsNoCallerWithoutARole` checks the refusal.
