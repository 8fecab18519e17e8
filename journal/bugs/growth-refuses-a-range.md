# A growth on nodes that are short of CPU refuses a range's writes for up to 10 s

Status: open.

**Open.**

**How it shows.** At `127170b`, `bench grow --nodes 4 --to 7 --ranges 3000` ran with all nodes on two cores, which were 94% busy before it. In three runs 25,444 to 65,345 requests failed, and some range took no write for 8 to 10 s. Where outcomes were counted, no write ended as unknown. It has not been measured since.

**Cause.** Most of a node's work is as a follower and for moves, but it can only throttle its own clients. So one node refuses nearly all calls, while the cluster serves two thirds of what it did.

**What was tried.** Moves that were eight times slower did not help. No fix was yet tried.

**Test.** None: it takes minutes of real load at the limit of the CPU, and the simulator does not charge for that work.
