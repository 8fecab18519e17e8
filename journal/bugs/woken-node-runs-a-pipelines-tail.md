# A node that woke from a pause ran the tail of a long pipeline, over later writes

**How it showed.** An independent test of the promises sent 4,000 `SET`s to a paused node, gave up after 5 s without closing, and wrote the same keys through another node.
The first node woke, refused the head of the pipeline, and carried out its tail. At 5 Mbit/s that overwrote acknowledged values in 9 of 12 pipelines.

**Cause.** The node's socket was full, so the tail waited in the client's kernel. The node took the old input to have ended once its socket was empty at the end of a command.
On a slow link that is true after each segment that ends with a command.

**Fix.** Nothing in the stream marks where the old input ends. So if a socket may have been full, the connection never takes a write again. The node closes it between two commands, 2.5 s after waking.
With under 8 KiB waiting, the socket has held nothing back, and the connection goes on as before.

**Rejected, without building them.** Waiting for a longer silence: a lost segment imitates any. Counting the replies that the client has acknowledged: its kernel does that, also for a program that has given up.
Closing at once: a client that still waits would lose the replies that tell it that nothing was applied.

**Cost.** After a pause of 1.25 s or more, such a connection's new writes get `TRYAGAIN` too, and its client must reconnect.

**Test.** `TestNoSilenceEndsAPauseForASocketThatMayHaveBeenFull`. In the first case, run again, all 12,000 writes of three pipelines were refused.
