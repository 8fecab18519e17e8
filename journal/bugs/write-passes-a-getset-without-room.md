# A pipelined write passed a `GETSET` that had waited for room, and got `TRYAGAIN`

**How it showed.** An independent tester of the clients killed two of five nodes, and had 300 connections use up a node's promises with `GETDEL`s. A connection that had not pipelined before then sent
`GETSET k first` and, 20 ms later, `SET k second`. In 34 of 40 trials they got `TRYAGAIN` and `OK`, although the second had come 1.2 s before the first reply left. ioredis and node-redis saw the same.

**Cause.** The reader waited for a promise without looking at the socket, and then cleared the flag that said so. The client was taken for one that waits for each reply, and the doubt was forgotten as the reply left.
Three more bugs had the same root, which is that the node guessed from what its reader had seen whether input was waiting:
[behind a full pipeline](write-behind-a-full-pipeline-passes.md), [under TLS](tls-write-passes-a-large-set.md) and [after a pause](write-passes-after-a-pause.md).

**Fix.** One rule, for every way in which a doubt ends. As replies leave a connection that has a doubt, the node counts the bytes that have arrived, and asks the kernel for those that it has not read.
No doubt ends until a read of the socket has begun at that count or beyond. Neither the parser nor TLS goes to the socket while it holds a whole command or record, so by then every command that had arrived has been checked.
- Doubts end only when input comes. The retry of a client that waits for each reply begins exactly at the count, so it still passes at once. The flag is gone.
- A reply that finds the socket full has not left until its write is over. Before, one that waited behind megabytes of others counted as sent.

**Cost.** An `ioctl` for each write of replies while a connection has a doubt, and an uncontended lock for each read of a socket. Neither was measured. A key stays refused while its error waits for a client that does not read.

**What remains.** A reply counts as having left just before the call that hands it to the kernel, since a retry can come before that call returns. That is [a bug of its own](write-passes-a-held-up-refusal.md), now mended for clients that pipeline.
The second of steady input runs from the write that failed for a reason of its own, and not from those that were refused behind it, [which is another](write-passes-a-later-refusal.md).
A command has arrived once all of it has, and under TLS all of its last record. One that ends later is [a late command](late-command-passes-a-refusal.md).

**Test.** `TestAWriteDoesNotPassAGetSetThatWaitedForRoom`, `TestAWriteDoesNotPassARefusalThatWaitsBehindLongReplies` and `TestAClientThatWaitsForEachReplyMayRepeatAWriteAtOnce`. In the first case, run again, none of 240 passed.

Another independent tester reran the case, and none of 160 passed. A command that had half arrived when the refusal left was refused too. The first two limits above showed on real nodes.
