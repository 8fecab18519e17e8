# With one node dead and one late, a light client is refused as overload

**How it showed.** One node of three was killed, and what another sent was delayed by 0.2 or 0.4 s. A client with one call open for each of 96 ranges had some ranges take no write for 5 to 13 s, although all of them committed.

**Cause.** A call counted as late after 200 ms at most, whatever the distance, and the distance was the shortest round trip ever. So every write was late, and the pool shrank to its least, which cannot shorten a delay.
The client's queue was then served newest first, and the same callers were refused again and again.

**Fix.** The distance is now also the recent round trip, with its sync, to a peer that is steadily late, but no more than the quickest commit. So a late peer that is not needed changes nothing. A call is late only beyond that.
A delay under 100 ms, or one that varies by over a quarter, is ignored, since nodes that are short of CPU look like that to each other. A link with that much jitter is still taken for a queue.

**Test.** `TestALatePeerIsNotTakenForOverload`, and `net-needed-is-late` of `tools/check`. Its last phase shows [another bug](voter-a-lease-late-is-taken-for-dead.md).
