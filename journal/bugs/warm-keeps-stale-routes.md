# `Warm` kept stale routes, and a reader then needed 35 ms for each range

**How it showed.** An independent test of the Go client replaced all nodes of 500 ranges while a reader was idle. `Warm` returned in 18 ms. A scan then ran out of its 8 s after about 220 ranges, on a healthy cluster.

**Cause.** `Warm` asked only for keys that its table lacked. And a range with no replica in reach was looked up only after five backoffs.

**Fix.** `Warm` asks for every page. A range with no replica in reach is looked up at once, and then less and less often, as before.
Asking for its neighbours too would save round trips, but in an outage every client would fetch 128 routes for each range that is down.

**Cost.** A second `Warm` costs as much as the first, and waits for a node that answers. A range that is down gets its first lookup about 25 ms sooner.

**Tests.** `TestWarmReplacesStaleRoutes` and `TestARangeWithNoReplicaInReachIsLookedUpWithoutBackingOff`.
