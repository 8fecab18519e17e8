# Tests of the client, router, transport and Redis port that failed by chance

A gate failed on a test of the router that passes most of the time. To find the others, the test programs ran plain and under the race detector, about 17 at once on 4 cores,
and each was stopped about four times in a second of running: for 30 to 500 ms, and one time in 20 for 2.1 s. That is far harsher than any gate, so the rates only rank the tests.

| Package | Runs that failed before | After |
|---|---|---|
| `routing/router` | 8 of 25 | 0 of 20 |
| `server/resp` | 8 of 8 | 2 of 40 |
| `net/transport` | 3 of 11 | 2 of 40 |

Three of those last four failures were mended afterwards, and the stress was not repeated. The fourth is the null `EXEC` below.

## Causes
| Cause | Tests seen to fail | Remedy |
|---|---|---|
| A real timeout ended during a pause | 10 | Virtual time |
| The Redis port noticed a real pause and refused writes, as it should | 7 | The harness notices only pauses that a test makes up |
| A dial or a full socket timed out | 7 | Virtual time, or a dialer and sockets that wait |
| A limit on time that a pause or slowness used up | 2 | Count looks, or limit the time without progress |
| The machine was too fast | 1 | Use up all the credit, and assert that |
| A bug of the product | 1 | Mended |

**Too fast.** The test that failed the gate uses up a connection's credit with one call, which counts for a full pool at most. Its first 100 ms of calls earned more than that if they were quick.
It never failed under stress, and failed 13 runs of 36 on idle cores. Four calls hold the credit, and it passed 185 of 185.

**The bug.** An idle node gives back the heap pages that it has prepared by allocating over them. One large allocation passed over any gap that was too small, so up to 50 MB stayed.
The test failed 5 runs of 586 under the race detector, and at once when it made such a gap itself. With allocations of 2 MiB it passed 864 of 864.

**Virtual time** is package `base/clock/bubble`: `testing/synctest`, with `clock.Now` and a network in memory. The router's tests take 8 s in place of 39, and the client's 1 s in place of 10.
The share of statements covered changed by at most 0.3 points in each package. Four tests that made allowance for a busy machine make none.
A goroutine that waits for a mutex stops virtual time, which hung one test until its sleep left the lock.

## Still open
- `TestTransactionsOnARealCluster` once got a null `EXEC` although no watched key had changed, in 93 overloaded runs. That applies nothing, but the rules name no such case.
  The transaction before the `WATCH` had written a watched key and one of another range, and a node had just been found slow. The guess was that a leader had moved.
  But 25 runs with a starved node and 42 with nodes restarting did not bring it back, so the cause is unknown and the test is unchanged.
- `TestOneTimeoutNarrowsALinkBothWays` needs the kernel's timeout of 2 s, and hung in 2 of 296 paused runs, probably because a pause of 2.1 s caused a second one.
- A pause of 1.25 s that falls within a real dial or accept can still fail a short test. Tests on real clusters still have the product's timeouts, and keep their data in memory only where `/dev/shm` has 8 GiB free.
