# A large flood fails new clients on its own host, or if it overflows the kernel's queue

Status: closed, as a stated limit.

**How it shows.** With `--memory 128MiB`, thousands of unfinished handshakes from the valid clients' own host make some of those clients' new connections fail.
A flood of more connections than `net.core.somaxconn` can keep out new clients of any host. Memory stays within its limit.
In one run of `TestNoClientExhaustsANode -abuse 10s -memory 128`, on three busy cores, no node passed 126 MiB, where 160 is the limit. But 6 of the 16 floods failed some valid client:
unfinished Redis handshakes, idle native and Redis connections, half-sent Redis commands, unfinished HTTP headers, and many unread Redis gets. Two of them also closed a Redis connection that a client meant to keep.

**Cause.** Before a handshake has ended, a valid client cannot be told from a flood on the same host, and such a node has only 320 places. A full queue drops newcomers before the node sees them.

**What was tried.** [Hurrying the flood's guests](silent-flood.md) lets other hosts in. Hurrying them enough to keep the queue from filling failed valid clients on the same host, at 512 MiB too.
A node now answers no ClientHello whose client has gone. In 100 s of 8,192 unfinished handshakes at the Redis port, 2 of 36 tries at new Redis connections from the same host still failed, and none of 2,093 on kept ones. No design can tell those new ones from the flood.
The unread gets failed nobody in two runs.

**Closed in 0.5.0.** [An independent attempt to break the argument](../measurements/proofs-of-limits.md) failed for new connections. It does not cover those that had logged in, which [stay an open bug](flood-fails-a-logged-in-client.md).
The test is now `TestAFloodOfHandshakesFailsOnlyNewConnectionsOfItsHost`.
