# A disk that fails most reads holds up the node's loop

**How it showed.** It was left over from a fault that chaos found. After a restart the loop reads back the entries that storage has yet to apply. If three reads in five failed, 2,500 of them paused for 10 s in all, and the node served nothing meanwhile.

**Cause.** Those reads are made on the loop. After [three failures in a row](../decisions/failed-io.md#a-restart-on-a-disk-that-fails-some-reads) each paused for 10 ms between its tries, so as to outlast a brief outage.

**Fix.** A read is tried again up to 64 times, or for 5 ms, before it pauses. One that is slow to fail, as at a bad sector, is tried no more often than before.

**Cost.** Up to 5 ms more for a read that never succeeds. The reads are still made on the loop, so a disk that takes long over them, or fails nearly all, still makes a start slow.

**Test.** `TestADiskThatFailsMostReadsDoesNotHoldUpTheLoop`, which adds up the pauses and runs no node, and `TestAReadThatIsSlowToFailIsTriedOnlyAFewTimes`.

A tester of the fix read it for variants, and saw its test fail with the fix undone. That found nothing.

**Independent test.** A real node was killed after 2,500 writes, and started on a file system that failed three reads of its log in five. In three runs it was ready within 1.1 s, set nothing aside, and had every key.
