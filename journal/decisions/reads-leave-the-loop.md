# Reads leave the loop, and assume nothing of clocks

## The problem
0.4.0 confirmed every read, because [a lease can give a stale one](../bugs/two-paused-machines-give-a-stale-read.md). Each read then entered the loop, woke its replica, had an urgent heartbeat
stop all loops at both ends, and went to a pool. In `grow`, four requests in five are reads: a request's CPU rose from 35 to 60 µs, and write p99 from 10 to 42 ms.

## Options
All but the first two rest on one idea. The connection's goroutine answers at once, and that answer is right once a majority is known to have been in its epochs after the read began.
They differ in who holds the answer until then. A trial of each ran on five cores, with three nodes, 47,000 reads and 12,500 writes a second, three times in turns. Differences in CPU under 15% mean nothing.

| | CPU for a request, µs | Read p50, ms | Write p99, ms | Against |
|---|---|---|---|---|
| 0.4.0 | 44.6, 40.4, 36.6 | 1.86, 1.60, 1.44 | 4.0, 3.3, 2.6 | The cost |
| A lease with vouchers | 30.6, 30.1, 30.4 | 0.53, 0.53, 0.54 | 2.4, 2.3, 2.4 | Stale if two machines freeze together |
| A: the leader's node asks | 28.9, 30.7, 25.9 | 1.06, 1.10, 1.01 | 2.5, 2.6, 2.3 | Two round trips: 5.5 ms on a link of 2.2. With seven nodes, 3.8 packets a request against 2.0 |
| **A, and B: the asker asks** | 30.0, 28.2, 27.3 | 0.56, 0.53, 0.52 | 2.5, 2.4, 2.3 | 600 more lines, and 1 to 2 µs in a busy client |

A and B were chosen, and the lease's reads were deleted with `--reads` and the vouchers. A stays for crowds, joint ranges, old clients and large values.
What is lost: a read no longer beats the trip to the nearest follower. A client beside its leader, with followers in another region, now pays that distance.

Tried and left out: answering reads before their calls are copied (0.3 µs a get, for a second path), prefetching whole rows (nothing), and asking in every round (nothing).

## Is B safe?
A model without a clock tried every interleaving of lapses, restarts, votes, transfers and one read, in eight worlds, with old disks, splits, moves and five voters.
Its 48 million states have no wrong read, and it caught all 14 planted mistakes. It gave three conditions, which are the kept bugs `asker-counts-by-its-route`, `word-names-no-leader` and `doubted-voter-gives-an-epoch`.
It does not model expiry, or two live copies of one node. Against those, a basis leaves out a follower that is known to have a later epoch.

## Where the product differs from the trial
| The trial | The product | Why |
|---|---|---|
| A client looked at all held answers for each word of a follower | A heap for each follower, by round. A tick looks at an answer twice at most | The trial passed every small run, and collapsed in each large one: after a stall of 100 ms, each word cost as much as the backlog, and the backlog grew |
| A node did the same for each answer of a peer | A heap for each peer, by mark | The same |
| Questions had a counter of their own, and the loop kept its heartbeats | Both take marks from one sequence, and the loop uses the same confirmer | One rule for a word, whichever message brought it. A cluster with nodes of 0.4.0 simply asks by heartbeats |
| Answers of up to 16 MiB were held, and the rest took the loop | 4 MiB. A large or cold value is confirmed first, and fetched afterwards | The loop's reads had no bound on memory: one reader of long values took nodes of 0.4.0 to 2.5 times `--memory`. Those that still enter the loop fetch 16 at a time |
| Reads of a time to live, reverse scans and backups took the loop | They do not | One path |

## What went wrong
- **The first version made every read wait 50 ms if Raft's lane to the followers was slow,** since it fell back to heartbeats only after that wait, each time. The script `changing_planners` failed 18 of 30 draws.
  A node now remembers how long a peer's last answer took: 0 of 12.
- **A client whose followers had both said no waited its full 100 ms,** if their words came after the leader's answer, and then rested for a second. Only a test of each order showed it. A word now settles an answer either way.
- **Deleting the lease took the teeth from the kept bugs of its timers.** No read of this release depends on them, but one of 0.4.0 with `--reads lease` does, during an upgrade. The simulator now holds every leader to that rule as well.
- A range's clock, which a client asks for before its first write, had been given under the lease even without `--reads lease`. It is now confirmed, which costs that first write a round trip.
- **Those questions lengthened the queue of a starved leader.** With a node stopped 95% of the time and a new client for each write, writes waited 56 to 64 s in all over six draws, where they wait 48 to 50 for a dead node, and waited 44 to 49 under 0.4.0.
  `TestNoSeverityIsWorseThanBothHealthyAndDead` failed. Answering at once and holding the write until the confirmation gained nothing, and was not kept. Asking only by heartbeats gave 44 to 50, so the messages were the cost.
  Sending a slow peer a question only every 250 ms gave 50 to 57. That passed by luck, failed again two commits later, and `full_queues_depose_no_leader` failed 5 draws of 12, against none under 0.4.0.
  It stays for reads. Asking for a range's clock only by heartbeats (`19e6cad5`) gave 45 to 50, and none of 12. But a dead node then cost 59 to 63 s, probably because its heartbeats, and so its support, lasted right up to its death. That also loosened the test, and hid the kept bug `pause-counts-many-times`.
  **Now a clock is asked for by heartbeats only of a peer whose last answer took 10 ms:** 46 to 51, against 45 to 52 for a dead node, and none of 12. The test passes in its own draw and one other of six, where 0.4.0 passed three. An asker could confirm the clock itself, which was not built.

## What it gave
`drover-lab bench grow --short --hold 20s --before 20s`, in turns with 0.4.0, on a VM of 32 cores that ran nothing else. Each build had its own client and load, with seeds 1 to 3. No request failed, and no answer was wrong.
The second column has A, B, the scans and the first fixes of right answers, but neither the paced compactions nor the new load generator. The host kept the VM's cores waiting for 276 and 133 s in the first pair of runs, and under 52 s in the others.

| | 0.4.0 | With cheap reads |
|---|---|---|
| CPU for a request, µs | 61.2, 60.4, 61.6 | 38.0, 33.6, 33.9 |
| Write p50 during the moves, ms | 23.2, 15.2, 14.0 | 4.6, 3.8, 4.0 |
| **Write p99 during the moves, ms** | 79, 211, 4,260 | 42, 56, 72 |
| Write p99 before them, ms | 39, 45, 29 | 7.7, 25, 5.5 |
| Read p50; p99 during, ms | 17, 11.6, 11.4; 52, 36, 348 | 1.3, 1.1, 1.2; 5.0, 3.6, 4.4 |
| Until even, s | 108, 95, 93 | 74, 74, 74 |

So a request costs 0.55 of what it did, which is what 0.3.0 took under a lease. The aim of 0.35 needs cheaper writes. A, B and the scans were timed apart only in the trial above.

A second VM then ran that build in turns with `f6a18d00`, which adds the paced compactions, the new load generator and more fixes. **Neither gains anything that this run can show, and write p99 was far worse on that VM for both.**
Reads stayed under 5 ms in all but the first run, in which the host withheld 300 s. So the slow writes probably wait for the one disk that ten nodes share. That was not traced.

| | Cheap reads | And paced compactions |
|---|---|---|
| CPU for a request, µs | 36.4, 34.9, 33.9 | 35.0, 34.3, 33.6 |
| Write p50 during the moves, ms | 8.1, 4.3, 4.1 | 4.6, 3.8, 3.7 |
| Write p99 during the moves, ms | 89, 75, 214 | 215, 142, 94 |
| The longest stall, ms | 325, 237, 442 | 751, 1,141, 349 |
| Until even, s | 92, 82, 82 | 87, 73, 73 |

| Counted by `tools/cost`, for one get | Statements | Allocations | Packets |
|---|---|---|---|
| Alone | 12,283 → 966 | 43.8 → 6.4 | 10.1 → 4.0 |
| In a burst of 96 | 3,560 → 506 | 15.1 → 0.24 | 0.51 → 0.06 |
| The same through the Redis port | 4,833 → 1,994 | 20.7 → 6.0 | 0.49 → 0.17 |

## Scans
Each layer of recent writes also lists them by range, so a short scan sorts only its own range's few. In the trial a scan of ten keys fell from 48 µs to 18.
A range that is younger than the oldest layer does not own all writes of its span, and sorts the whole layer. The kept bug `part-owns-its-parents-writes` forgets that.
