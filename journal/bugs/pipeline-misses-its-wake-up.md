# Another client's `MGET` hung a Redis pipeline, which was then closed

**How it showed.** One client sent 40,000 commands before it read any reply, as redis-py does. Another meanwhile sent an `MGET` of 3,000 keys. The first hung for 30 s and was reset, with no reply read.

**Cause.** A connection is not read while the node's room is promised to others, but only its own events woke it. Once its commands had finished and its writer was blocked, there were none.

**Fix.** A connection that waits for the node's room, and not for its own, looks again every 25 ms. The native port polls too.

**Test.** `TestALongPipelineGoesOnAfterAnotherClientsMGET`.
