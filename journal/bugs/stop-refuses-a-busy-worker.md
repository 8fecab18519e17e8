# A planned stop gave `TRYAGAIN` to every worker whose last pop had brought a job

**Who found it.** An independent test of the fixes to the Redis port. No release had it.

**How it showed.** 20 workers each got a job from `BLPOP`, and waited for the next. At SIGTERM all 20 got `TRYAGAIN`, on which some exit, where 0.5.0 closed them.

**Cause.** A stop [refuses the rest of a batch that has written](stop-doubles-a-pipeline.md). A batch ends with a reply that leaves at a break in the input. But a pop's reply is made while it blocks, before the reader has noted that break, so its batch never ended.

**Fix.** The break is noted before a command blocks. A batch whose last reply is being written counts as ended too, since a quick worker sends its next pop before the node has seen that write return.

**Test.** `TestAShutdownClosesAWorkerWhoseLastPopBroughtAJob`.
