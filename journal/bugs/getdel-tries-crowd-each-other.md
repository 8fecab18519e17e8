# Many `GETDEL`s of long values at once still lost some

**How it showed.** A tester of [the fix for such values](old-value-finds-no-room.md) had 50 or 100 connections send them to three nodes of 256 MiB on three cores.
After a change of leader, retries were refused for lack of room until their time was up, and 4 values of 800 were gone. Once the native port promised each try only its `Room`, values were lost with no fault at all.

**Cause.** At first each try needed a promise, which the node refused while its own Redis port held the values for those very commands.
With a promise of only `Room`, nothing held back the first two tries. Each has every replica read a megabyte, so the range fell behind, and tries that had applied were answered too late.

**Fix.** A first try again waits for a promise of what the connection has lately had. A later try, and the retry of one that is in doubt, may use a reserve beyond what the Redis port can hold.
Such a retry goes on even without a promise, unless it may destroy a long value that its client has not seen. These are sums over four runs:

| `GETDEL`s of 1 MiB | `UNKNOWN` before | Of those, lost | `UNKNOWN` after | Of those, lost |
|---|---|---|---|---|
| 1,600 on 50 connections, no fault | 166 | 23 | 1 | 0 |
| 2,000 on 100 connections, the leader paused | 369 | 5 | 185 | 2 |

**What is left** is [an overload that ends writes as `UNKNOWN`](overload-ends-redis-writes-unknown.md).

**Cost.** A node of 256 MiB works on about 16 such values at a time. A request does not say that it is a retry, so one that is over half a second old is taken for one.

**Test.** `TestALackOfMemoryRefusesNewWritesOfOldValuesFirst`.

A tester of the fix ran three more such loads, on a busy machine. With no fault 42 of 400 ended as `UNKNOWN`, and none was lost. With the leader paused none of 500 was lost, and with it killed [1 of 800](getdel-in-doubt-loses-its-value.md). The test fails with the fix undone.
