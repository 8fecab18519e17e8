# A Redis write passes a refusal that its node is held up in sending

**How it showed.** An independent tester paused a node for 60 ms just as it began to refuse `SET k 1` on a hundred connections. Halfway through the pause, those that had no reply sent `SET k 2`.
In 208 pauses, 7 connections that had pipelined before got `TRYAGAIN` and `OK`. So did one that had not, in 32 pauses.

**Cause.** The node [counts a connection's input](write-passes-a-getset-without-room.md) just before the call that hands a reply to the kernel. What arrives between the two is taken to have come after the reply.

**Fix, for connections that have pipelined.** Their replies leave only as the write ends, as those did that found the socket full, and the input is counted again then. None passed in 192 pauses.

**Cost.** A second `ioctl` for each write of replies while such a connection has a doubt, which was not measured. A retry that comes before the write has returned is refused, and so are further ones, until the client pauses for 10 ms or a second has passed.

**What was tried for the others.** The same. But a client that waits for each reply may repeat a refused write at once, and its retry often comes before the write returns. The node cannot tell that from a command that came just before the write.
`TestAClientThatWaitsForEachReplyMayRepeatAWriteAtOnce` failed in 48 of 50 runs, so that was not kept.

**Test.** `TestAWriteDoesNotPassARefusalThatIsHeldUpOnItsWayOut`, and `TestAFirstPipelineDoesNotPassARefusalThatIsHeldUpOnItsWayOut`, which is expected to fail.

An independent tester paused two of three nodes under clients that wait for each reply. Of 48 that had once pipelined and retried at once, 3 were then refused for 1.0 s, where none was before the fix.
None was that paused for 20 ms, or had never pipelined. The first test fails without the fix, and passed 252 runs on crowded cores.

**Closed in 0.3.0, as behaviour.** The promise ends when the node begins to send the error, for all connections. The fix above is gone, with its cost: a client that has read its replies is never refused. See [one final error](../decisions/one-final-error.md).
