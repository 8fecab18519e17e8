# A planned restart dropped a `WATCH`, and `EXEC` overwrote a confirmed write

**Who found it.** A study of 0.4.0. Every release with transactions had it.

**How it showed.** A node got SIGTERM between `WATCH` and `MULTI`. ioredis 6.2 and redis-rb 4.8 and 5.4 connected again in silence, and committed over a later write. node-redis 6.4 threw.

**Cause.** The node chose to close a connection on whose state its client relied. An eviction did the same, and so did the limit of an hour for an idle one.

**Fix.** A connection is *midway* while a `WATCH` or a `MULTI` is open. One that must leave is read on until it no longer is, for 2.5 s at most, and can begin no new `WATCH`. The idle limit spares it.

| For an eviction | Why not |
|---|---|
| Only evict those that watch last | In a pool whose connections all run `WATCH` loops, there is no other |
| Have the newcomer wait for a victim | Whoever holds all places could keep everyone out for 2.5 s, and each waiter would search them all |
| Free the place at once, and close later | Nothing would bound the connections that linger |
| **The victim changes places with the newcomer: it becomes a guest** | Chosen. Both limits hold throughout. A flood of guests can close it sooner, and a large command gets `TRYAGAIN` |

A `WATCH` may begin just as the node decides. Each side sets its own flag before it reads the other's, so either the connection gets its time or the `WATCH` gets no reply.

A `MULTI` with more behind it in the buffer is still carried out. To cut a pipeline there would have a library send its first half again.

**What is left.** A crash, a broken network, or a transaction that takes over 2.5 s. No server can tell the next connection's `MULTI` from one that never watched. The manual names the libraries and their settings.

**Cost.** A `WATCH` that nobody ends makes its node's stop 2.5 s longer.

**Tests.** `resp/leave_test.go`. In `TestWatchLoopsOfIoredisLoseNoCountInARollingRestart` the library itself counts on three real nodes: before the fix, 26 transactions were confirmed and the count was 18.
