# Security

**The problem.** Three ports, four kinds of caller, and a hot path that may not pay for any of it. Certificates must be
replaceable on 80 running nodes.

## Choices
- **The role is in the certificate,** as its first organizational unit. A table of users in the system range would
  allow revocation, but a node could not then admit anyone while that range is down, which is when operators most need
  to get in. A role is read once for a connection; a native request pays a few string comparisons.
- **Nodes do not check each other's host names.** Any node's certificate already gives full control, and the hello
  checks the cluster and the node's ID. Checking would tie certificates to addresses, and a disk moved to another
  machine would be locked out. Stock Redis clients and browsers do check names, so certificates carry them.
- **Reloading happens at a handshake,** at most once a second, with no watcher or signal. A half-copied directory, or a
  client's copied to a node, leaves the last good files in use. Session tickets are off, since a resumed session would
  not meet a changed authority.
- **Passwords are generated, never chosen,** so SHA-256 is enough. With a slow hash, wrong guesses from strangers would
  spend the CPU that serves requests.
- **A browser may change nothing.** The first guard was Go's cross-origin protection, which lets same-origin requests
  through; but a page that points its own name at a node *is* of the same origin. Now any change that carries a
  browser's headers is refused, and so the dashboard has no buttons. Without TLS, a loopback port also answers only
  to `localhost` or an address, or such a page could read it.

## Holes found on the way
- The native port took "no name and no role" to mean "no TLS". A signed certificate with an empty subject would have
  had the system range. Certificates without a role are now refused in the handshake.
- Commands and nodes share the control lane, so a read-only client could have filled it and cut nodes off from the
  planner. Nodes' certificates are now exempt from the limit.
- A client could send a frame's header and hold its memory for ever. A deadline on each read would cost a timer a
  frame, so the reader bumps a counter, and a watcher looks at it twice a minute.

## Not done
No revocation list, no rights by key prefix, no audit log, no encryption on disk. Open connections outlive their
certificate or password. Handshakes are limited in number, but not in rate.

Tests: `internal/certs`, `internal/admin`, and `TestSecurity` in `internal/e2e`, which tries each role on each port of
real nodes. `drover bench grow --tls` measures the cost.
