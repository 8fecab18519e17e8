# A node that wakes from a pause can run the tail of a long pipeline, over later writes

Status: closed, as a stated limit.

**How it showed.** An independent test of the promises sent 4,000 `SET`s to a paused node, gave up after 5 s without closing, and wrote the same keys through another node.
The first node woke, refused the head of the pipeline, and carried out its tail. At 5 Mbit/s that overwrote acknowledged values in 9 of 12 pipelines.

**Cause.** The node's socket was full, so the tail waited in the client's kernel. The node took the old input to have ended once its socket was empty at the end of a command.
On a slow link that is true after each segment that ends with a command.

**A fix that was undone.** Nothing in the stream marks where the old input ends. So in `ecf0952c` a connection on which 8 KiB had waited never took a write again, and was closed between two commands. That cured the first case.
But an independent test found three faults in it, after one pause of 1.6 s:
- The close could fall between `WATCH` and `EXEC`. ioredis, redis-rb and node-redis 4 connected again in silence, ran the transaction unwatched, and **lost confirmed writes.** That took only a value of 10 KB, on a fast link.
- It ignored an undecided `EXEC`. A read on the new connection passed that, and the program applied it twice.
- A connection whose retries filled its link was never closed, and refused every write.

Those are worse than this bug, which showed at 5 and 20 Mbit/s but never at 50, and needs a client that gives up without closing.

**Not yet tried.** Closing only behind a reply that leaves no watch, `MULTI` or undecided write.

**Written, but never run, and so left out.** Withholding the replies of a connection on which 16 KiB had waited, and refusing its writes, until it has been silent between commands for 625 ms in all. That needs no close.
It would only narrow the bug, since a stalled link imitates the silence, and it would refuse a bulk load to its end.

**Rejected, without building them.** Waiting for a longer silence: a lost segment imitates any. Counting the replies that the client has acknowledged: its kernel does that, also for a program that has given up.
Closing at once: a client that still waits would lose the replies that tell it that nothing was applied.

**Closed in 0.5.0.** A tail that a link has held back has the same bytes as a new command, and a write without a reply may take effect at any later time.
In a study of 0.4.0, at 5 Mbit/s, a client that gave up without closing had later writes overwritten in 24 of 24 pipelines. Redis 7.0 did the same, 24 of 24.

A client that closed had it in 0 of 72, so we meant to promise safety for those. That was a wrong guess. [An independent check](../measurements/proofs-of-limits.md) held up six `SET`s on a link, with no pause at all. Their clients closed, and wrote anew through another node. All six were overwritten, since a closed socket's kernel still sends its data ahead of the close.
So the manual promises nothing for a command that got no reply. `TestAPauseRefusesOnlyWhatHadReachedTheNode` checks what it does promise.
