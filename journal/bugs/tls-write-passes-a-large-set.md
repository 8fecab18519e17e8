# Under TLS, a write passed a large `SET` that was refused for lack of memory

**How it showed.** An independent tester of the clients filled a node's memory with writes to a range that was down. A connection that had not pipelined before sent two `SET`s of one key, of 40 and 30 KB, back to back.
In 16 of 400 trials they got `TRYAGAIN` and `OK`, although both had been sent 0.5 s before the first reply.

**Cause.** TLS hands over one record at a time, so the parser held nothing behind the first command. If its reply left before the second had been parsed, the client was taken for one that waits for each reply.

**Fix and cost.** A doubt now lasts until [all that had arrived when its reply left](write-passes-a-getset-without-room.md) has been read. The bytes are counted beneath TLS, so that includes what TLS holds.

**Test.** `TestAWriteInTheNextTLSRecordDoesNotPassOneThatWasRefusedForLackOfMemory`. In the first case, run again, none of 200 passed.

Another independent tester reran that: 178 of 200 were refused, and none was passed. The test fails without the count.
