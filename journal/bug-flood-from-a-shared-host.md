# A large flood fails new clients on its own host, or if it overflows the kernel's queue

**Open.**

**How it shows.** With `--memory 128MiB`, thousands of unfinished handshakes from the valid clients' own host make some of those clients' new connections fail. Small Redis commands have also got `TRYAGAIN` there, beside a flood of unread gets.
A flood of more connections than `net.core.somaxconn` can keep out new clients of any host. Memory stays within its limit.

**Cause.** Before a handshake has ended, a valid client cannot be told from a flood on the same host, and such a node has only 320 places. A full queue drops newcomers before the node sees them.

**What was tried.** [Hurrying the flood's guests](bug-silent-flood.md) lets other hosts in. Hurrying them enough to keep the queue from filling failed valid clients on the same host, at 512 MiB too.

**Test.** `TestAFloodOfHandshakesFailsNoClientOfItsHost`, which is expected to fail.
