# A heartbeat of an earlier boot made writes seem old

**How it showed.** In the simulator, with seed 82023609, a write that was half a second old ended as unknown although its range had a majority. It was forwarded by a node that had just woken from a pause, during which a peer had restarted. Sessions were short of memory.

**Cause.** The node read heartbeats of the peer's two boots out of order. Each change of boot set its reading of that clock back, and the next heartbeat then looked like a stop of its own clock. It added 14 s to the write's age, and the range refused the write as forgotten.
A real node closes the connections of a boot once it has met the next, so this was not seen there.

**Fix.** The witnesses of the clock ignore a heartbeat of an earlier boot, as package `liveness` does. A real stop still shows against the later boot's reading.

**Cost.** None.

**Test.** `TestAHeartbeatOfAnEarlierBootShowsNoStop`.

**Independent test.** The test fails with the fix undone. Real nodes that were paused and restarted under load applied no write twice. Their clocks were not stopped.
