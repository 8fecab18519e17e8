# A busy Redis client starved the others

**How it showed.** 32 connections pipelined `SET` over eight keys each. In 15 s they were served 605,116 times, and another client, which sent one small `SET` at a time, not once.

**Cause.** Only a command that starts a key queue waits for credit. Those behind it need none, but use up that of the one connection which the Redis port has to the leader. So key queues that never ran empty kept it spent for good.

**Fix.** While there is no credit, a push onto a busy key queue makes its connection wait until that queue is empty. Its next command then queues like anyone's. The wait ends too when the queue meets trouble.

**Cost.** In an overload, a pipeline on one key drains before it goes on.

**Test.** `TestHotRedisPipelinesStarveNoOtherClient`.
