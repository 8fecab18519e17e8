# A node that led nothing lost its pool of credit to stray calls

**How it showed.** An independent check saw ranges serve again 3.5 s after a crash, with a voter 0.7 s late (`net-needed-is-late`). One client's writes then ended about 13 to a round trip, for up to 9 s. That is one connection's share of the least pool.
A trace of other runs found a node that had all but the least pool when it was elected, with no overload.

**Cause.** A slow node gives up its leaderships, and then serves only a stray call every few seconds, late. Each was all the work of its period, and so took a quarter of the pool. Periods with no work change nothing, so the pool never came back.

**Fix.** The pool is refilled once the node has served nothing for 2 s. Calls that a starved loop leaves in its inbox count as served late, so such a node is not refilled.

**Cost.** A node that was paused for 2 s amid an overload starts again from a full pool.

**Test.** `TestStrayLateCallsDoNotEmptyThePool`.

A tester of the fix saw `overload-many-clients` pass twice, and `overload-large-values` [end as many writes as unknown](overload-ends-redis-writes-unknown.md) with the fix as without it. Its test fails with the fix undone.
