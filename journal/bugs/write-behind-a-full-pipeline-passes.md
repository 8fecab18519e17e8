# A write that waited in the socket behind a full pipeline passed one that got `TRYAGAIN`

**How it showed.** An independent tester of the clients sent `SET k first`, an `MGET` of 40 keys and `SET k second` to a range that was down, and came back 1.25 s after the first had been refused.
The last got `OK` in 5 of 5 trials, although it had arrived 0.8 s before the refusal left.

**Cause.** The `MGET`'s forecast filled the pipeline, so the reader waited. Its last read had been short, so it then took itself to have caught up with its input, and the doubt was over a second old.

**Fix and cost.** A doubt now lasts until [all that had arrived when its reply left](write-passes-a-getset-without-room.md) has been read.

**Test.** `TestAWriteBehindAFullPipelineDoesNotPassOneThatWasRefused`. In the first case, run again, none of 5 passed.

Another independent tester reran that, and none of 5 passed. The test fails without the count.
