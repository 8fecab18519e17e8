# A growth on nodes that are short of CPU refused a range's writes for up to 10 s

**How it shows.** At `127170b`, `bench grow --nodes 4 --to 7 --ranges 3000` ran with all nodes on two cores, which were 94% busy before it. In three runs 25,444 to 65,345 requests failed, and some range took no write for 8 to 10 s. Where outcomes were counted, no write ended as unknown.

**Cause.** Most of a node's work is as a follower and for moves, but it can only throttle its own clients. So one node refuses nearly all calls, while the cluster serves two thirds of what it did.

**What was tried.** Moves that were eight times slower did not help.

**Gone,** with no fix of its own, since [the ledger](../decisions/ledger.md), [followers' credit](../decisions/followers-grant-credit.md) and moves that give way. We did not find out which of those ended it. The same growth was run twice on two cores of a busy machine, with 200 MB:

| Requests a second | Nodes' cores busy before; during | Failed | Refused attempts | Longest stall | Write p99 during |
|---|---|---|---|---|---|
| 29,900 | 91%; 96% | 0 | 0 | 0.9 s | 436 ms |
| 35,000 | 84%; 99% | 0 | 555 | 1.3 s | 545 ms |

**Test.** None: it takes minutes of real load at the limit of the CPU, and the simulator does not charge for that work.
