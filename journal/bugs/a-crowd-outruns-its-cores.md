# `bench crowd` fails requests when its thousand clients restart

Status: open.

**How it shows.** `drover-lab bench crowd --short --nodes 4 --to 7 --scale 0.66` has 1,000 clients send 78,000 requests a second. The full form was not run, since a process could have only 20,000 descriptors.
Each row is one run on a quiet machine of 32 cores. The second had a fifth of the data. No answer was wrong.

| Build | Failed | Write p99 before the growth, ms | In its median second |
|---|---|---|---|
| `3fdec324` | 2,146,311 | 655 | 45 |
| `e716c4c0`, with [cheaper clients](../decisions/what-a-quiet-client-costs.md) | **820,932** | 58 | 16 |

**Cause.** The clients share one process, which has 8 cores. In the second run it took 7.2 of them on average, or 92 µs for each request. In the first, the nodes took 10.5 of their 24.
The growth alone put it 2.5 s behind, and the restart added 6 s. It has no CPU to work that off, so the queue for its 1,000 callers reaches the 10 s at which a request is given up.
Each request is then sent with next to no time left, and fails although the node serves it. The run counts a served request whose caller has gone as an extra trip, which is why it reports 134 to 295% of those.

**Whose fault it is.** The queue is the benchmark's: real clients have cores of their own, and each would use under 1% of one. The cost of a request and of a start is the client's.
A quarter of it is system calls, since each request has a packet to itself. Handshakes, learning routes and lists of leads were another quarter, in the 15 s that included the restart.
**It has not been shown that the nodes carry 1,000 clients that have enough CPU.** Run it with `--load-cores 18`, or with the clients on several machines.

**The other two limits are missed too,** even where the load's cores are not full. With 100 clients, each as busy as one of the 1,000, on 6 cores of a busy machine, three runs failed no request. But:

- Write p99 during the growth was 586 to 1,516 ms, where 4 clients had 27 at twice the rate. The restart decides that: the median second had 12 to 20 ms, against 17.5.
- 2.5 to 3.5% of writes took an extra trip, where the limit is 2.

**Not yet tried.** A smaller state for each route, for which 500 bytes are allocated besides its descriptor. Lists of leads that hold only what has changed.

**Test.** `TestACrowdCarriesWhatAFewClientsDo` is expected to fail, with `-heavy-bugs`. It gives the load one core and an eighth of the requests, so a restart costs that core eight times as much.
On a busy machine 4 clients failed no request, and 1,000 failed 752,199 and took 70 s to restart. `router/crowd_test.go` bounds the costs that were mended.
