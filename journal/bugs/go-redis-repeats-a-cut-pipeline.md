# go-redis still repeated a pipeline whose refused command ended with a read

**How it showed.** An independent tester killed two of five nodes, and sent an `MGET` of 744 keys of a range that was down and an `INCR` of one that was well, as one pipeline. The counter rose by 4. With 743 or 745 keys it rose by 1.

**Cause.** [The bare `TRYAGAIN`](go-redis-repeats-a-pipeline.md) was chosen by what had been read. That `MGET` exactly fills the read buffer, and its forecast fills the pipeline, so the `INCR` stayed in the socket unseen. The end of a TLS record could do the same, as could a refusal that came before the next read.

**Fix.** If a command of go-redis ends with a read that may have left more behind (one of 1 KiB or more, or a TLS record that was waiting), the reader looks at the socket even if it has no room for another command.
A `TRYAGAIN` waits until it has found more, or has looked for 10 ms.

To take every such command for a pipeline would have been simpler. But single large commands would then get the bare word, and lose the library's retries.

**Cost.** A quick refusal of such a command comes 10 to 20 ms later. A pipeline of reads gets the bare word a little more often.
A write that reaches the reader later than that still counts as having been sent apart.

**Test.** `TestAWriteIsSeenBehindARefusalAtTheEndOfARead`. In the tester's case the counter now rises by 1.

An independent tester sent four kinds of pipeline that end at or near the end of a buffer, with and without TLS, while a range was down. In 115 that were answered the `INCR` counted once; before the fix it often counted 4. Its test fails with the fix undone.
