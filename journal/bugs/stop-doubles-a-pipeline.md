# An orderly restart applied part of a pipeline twice

**Who found it.** An independent test of default settings.

**How it showed.** No fault, and no error. With pipelines of 2,000 `INCR`s and nodes restarted in turn, 13 of 30 clients of redis-rb 5 and 9 of 15 of go-redis counted up to 1,733 keys twice. With 100 `INCR`s none did.

**Cause.** A stopping node read no more, and so cut a pipeline where its buffer of 16 KiB ended. It answered the first part, and the library sent all of it to the next node.
An eviction closed at any point, even with a write in flight. So did the end of a blocked pop that stood behind a write.

**Fix.** From its first write until the end of its batch, a connection is *midway*, as one with a `WATCH` already was (`resp/leave.go`). A batch has ended when the node sends the reply to all that it has read, and no input has come by then.

| Question | Answer |
|---|---|
| Why not close when the socket is empty and no command is half read? | A sender's pieces often end with a command. Asking when the last reply leaves gives the rest a whole commit's time to arrive |
| A stream that never has a break, or a pipeline that outlasts the stop? | When its time is up, its commands get `TRYAGAIN` at once. That soon brings a break, and no library resends after it |
| How long does a stop wait? | Until the last command could still end within the 8 s that slow readers already had: about 5 s, where a `WATCH` had 2.5 s |
| An eviction? | The connection has lost its memory, so the rest of its batch is refused at once. A transaction that is open still has 2.5 s |
| A pipeline that has only read? | It is cut, and sending it again does no harm |

**The first fix was not whole.** The same load still counted twice in 2 runs of 6. A stop that came while the first commands lay in a pack ended the reading, since nothing had written yet, and the pack was then sent. A pack now keeps the reader too.

**Cost.** One `ioctl` for each batch that writes. A forgotten `WATCH` holds a stop for 5 s.

**What is left.** A client that pauses amid a pipeline, exactly between two commands and for longer than the node takes to answer all before, looks like one that has finished. No node can tell.
A transaction that stays open for over 5 s of a stop [loses its `WATCH`](restart-drops-a-watch.md).

**Tests.** `TestAConnectionThatMustLeaveCutsNoPipeline`, `TestAStopServesTheRestOfAPipelineAndOfASlowTransaction` and `TestAStopThatComesBeforeAPipelinesFirstWriteCutsNothing` failed before.
