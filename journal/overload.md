# Overload

**The problem.** Every queue had a bound, but in bytes or calls, and together they came to more than 10 s. A write that
waited 3 s in the log was answered "unknown" and sent again, so overload fed itself.

## The design
- **The client refuses** (`transport.window`). There a refusal costs the node nothing, and only there are all queues
  seen: its own, the sockets', the node's and those between nodes. The Redis door refuses through its own router.
- **Nothing is refused until the queue is long, lasting and growing:** a usual wait of 300 ms, for a second, with a
  quarter more outstanding at the end. A hiccup's backlog shrinks; a slow link's, or a bulk load's, stays level.
- **Then a window** on each connection steers the usual wait to 150 ms. The excess fails at once as `ErrOverloaded`
  and not applied. A write that may have applied is never turned away. A second with no refusal lifts the window.
- **No clock is read for a request.** IDs rise, so the connection's 50 ms watch notes the last ID sent. Unloaded, a
  request costs one atomic load, and three integer updates under a lock that was already held.
- **A node's own "overloaded"** is retried for 2 s, since a flush can cause it, and after that not at all.
- **Busy read workers yield,** so that the loop and the log's sync do not wait behind 32 of them. Not measured alone.
- **The planner holds still.** While most nodes take 100 ms over a write it swaps nothing, though it fills new nodes.
  And no node is "slow" whose sync is quicker than its peers' writes.

## Measured
`drover bench overload` climbs until more load brings no more answers, then offers half, twice and half of that peak.
Here six nodes share one core and the load has three (one, in the last column), on a machine busy with other work
(load average 50 to 75 on 32 cores). One run each: `--writes 2400 --hot 960 --reads 9000 --bytes 150MB --ranges 800
--before 20s`. The first column has only the window and the 2 s rule taken out.

| At twice the peak | No refusal | Now | Now, `--memory 256MiB` |
|---|---|---|---|
| Peak, a second | 31,290 | 28,897 | 33,908 |
| Of it kept: all, writes | 0.95, 0.48 | 1.10, 0.97 | 0.98, 1.00 |
| Given up on after 10 s | 131,900 | 0 | 0 |
| Write p50, p99 (ms) | 4,063, 10,000 | 459, 1,982 | 471, 2,310 |
| Read p50, p99 (ms) | 1,466, 10,000 | 66, 1,425 | 62, 1,409 |
| Refusal p99 (ms) | 8,061 | 9 | 24 |
| Elections; all changes of leader | 52; 71 | 2; 27 | 0; 34 |
| Resident memory over `--memory` | 0.36 | 0.27 | 1.05 |
| Recovered after (s) | 5 | 1 | 2 |

On two cores, `failover --scale 0.06` (its five faults under load) and `grow --scale 0.08` refused nothing, the latter
with a write p99 of 655 ms. Every report counts refusals, since the load's own retries would hide them.

## What failed
- *Load and nodes on the same cores.* The load fell 10 s behind and the nodes never saw twice the peak. So the run gives
  the nodes a third of the cores, and fails if the load lags by a second.
- *The least wait, as in CoDel.* A node has many queues side by side and one is always short. With 25,000 requests
  outstanding on the others, only one of the four connections looked at was ever limited. The mean works.
- *A window each for reads and writes.* Reads took the CPU that writes gave up: 1.29 of the peak was kept, but 0.78 of
  its writes. Now they share one, so a slow log costs reads too.
- *Ending the climb at the first refusal.* One node refuses while others have room, so 1.3 of that "peak" was kept.
- *Judging disks by their quickest tenth of syncs.* A node short of CPU still showed 47 ms against 3.7, and lost its
  leaders: 215 changes of leader, and 35 elections. Comparing with the peers' writes left 57 and 9.

## Still open
- The first two seconds of an overload are queued, not refused, which is in the p99 above.
- Elections are not always zero. The likely cause is a handover that outlasts its 250 ms.
- Refusals began at 50 to 85% of the most that was served, over three runs; with refusal off, 63% was still served whole.
- Nodes have only their fixed bounds. Thousands of clients with a few requests each would stay under the least window
  of 32. Several clients have been tried only in a model (`window_test.go`), and nothing here at full size.

## Why `failover` collapsed
Twice at full size, on a machine that was already short of CPU, killing a node led to 3 million failed requests and no
recovery. On a quiet machine it did not recur, even when the hot range's leader was killed and everything had only 10 cores.
It did, in all three tries, when the nodes were confined to 3 cores for 4 s and then given back their 12.

- **The cause was in the load generator.** Long after the squeeze the six nodes used 3.2 cores between them, and the load 7.6,
  on 400,000 retries a second. Each had a timer and a goroutine, tens of thousands of which stood ahead of the goroutines that
  read answers. The window took that wait for the node's, and stayed shut, which made more retries.
- *Tried first, in the client:* leave out of the wait the time that answers spend unread, which the node's clock in each frame
  reveals. It still did not recover, since the retries alone took the CPU. With the fix below it made no difference. Not kept.
- **Tried, and undone** (`ac33ec6`): one goroutine sends all retries, with the same pauses and the same 10 s deadline. The backlog is gone 6 s
  after the squeeze ends, in both runs. Any caller can make the same mistake, so `client.ErrOverloaded` now warns of it.
  But this eased the load of a fault run that had failed, and mended nothing in the store. **The collapse is still open.**
- *Wrong guesses:* cold row caches on the new leaders, and one range's refusals closing a whole connection's window.
