# A node that woke from a pause lost the values of `GETDEL`s that had been answered

**Who found it.** We did, in checking [the proof that some must be lost](getdel-in-doubt-loses-its-value.md). That is about a message which never arrives. These had arrived.

**How it showed.** 32 connections took values through a follower, which was paused for 3 to 12 s. They waited. In five runs 9, 0, 24, 4 and 9 values were gone after `UNKNOWN`.

**Cause.** On waking, the overdue alarms rang before the node had read the answers in its socket.

**Fix.** If the alarm of a write that has been sent is over 50 ms late, the node first reads for 100 ms. The deadline that leaders see is unchanged, so nothing applies that could not have before. In five runs no value was lost, and no command ended as `UNKNOWN`.

**Cost.** After a pause or a stall, `UNKNOWN` comes 100 ms later.

**What is left.** If the paused node leads the range, its successor may commit the write, and nobody sends an answer. To ask again would be to send a write whose time is over.

**Test.** `TestAKeyQueueThatWakesPastItsDeadlineHearsTheAnswerThatWaits`.
