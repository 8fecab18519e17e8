# Overload

The window, the brake, the lobbies and the lines of this page have been [replaced by credits](admission.md), and `bench overload` by `bench surge`.

**The problem.** Every queue had a bound, but in bytes or calls, and together they came to more than 10 s. A write that
waited 3 s in the log was answered "unknown" and sent again, so overload fed itself.

## The design
- **The client refuses** (`transport.window`). There a refusal costs the node nothing, and only there are all queues
  seen: its own, the sockets', the node's and those between nodes. The Redis door refuses through its own router.
- **Nothing is refused until the queue is long, lasting and growing:** a usual wait of 300 ms, for a second, with a
  quarter more outstanding at the end. A hiccup's backlog shrinks; a slow link's, or a bulk load's, stays level.
- **Then a window** on each connection steers the usual wait to 150 ms. The excess fails at once as `ErrOverloaded`
  and not applied. A write that may have applied is never turned away. A second with no refusal lifts the window.
- **Callers who retry wait instead** (`router.brake`, `router.lobby`). Each answer pays for three refusals. When retries use
  that up, calls wait in order, unsent, for at most 4 s. While the queues shrink nothing else is refused; if they do not,
  refusals are tried again after 2, 4, 8 and then 16 s.
- **No clock is read and no lock taken** to ask the window. IDs rise, so the connection's 50 ms watch notes the last ID sent.
- **A node's own "overloaded"** is retried for 2 s, since a flush can cause it.
- **Busy read workers yield,** so that the loop and the log's sync do not wait behind 32 of them.
- **The planner holds still** while over a quarter of the nodes take 100 ms over a write, and for 10 s after. It swaps nothing,
  forgets the loads that it saw, and hands leaders only to a node with under 75% of its share. It still fills new nodes. No node
  is "behind" while its peers take over 30 ms, or "slow" if its sync is quicker than their writes.

## Twice the peak
`drover bench overload` climbs until more load brings no more answers, then offers half, twice and half of that peak. Here on
an 8-core cloud VM, of which six nodes share two, with `--scale 0.4 --bytes 1GiB`. The last column is seeds 1 to 3.

| | The planner as it was, two runs | `08470c0` |
|---|---|---|
| Peak, thousands a second | 127, 102 | 97, 114, 135 |
| Of it kept | 0.70, 1.01 | 1.08, 0.92, 0.98 |
| Elections | 16, 13 | 0, 0, 0 |
| All changes of leader | 523, 567 | 0, 35, 0 |
| Write p50; p99 (ms) | 145, 137; 1,212, 1,114 | 164, 151, 148; 1,335, 1,597, 1,073 |
| Refusal p99 (ms) | 651, 578 | 189, 463, 397 |
| Resident memory over `--memory` | 0.64, 0.63 | 0.63, 0.64, 0.64 |
| Recovered after (s) | not in 15, 4 | 1, 1, 3 |

Other work on sending landed in between, so not all of what is kept is owed to this. Where the elections were traced, they followed
handovers that had outlasted their 250 ms. With no window at all, an earlier and smaller run kept 0.48 of its writes and gave up on
131,900 requests.

## Why `failover` collapsed
Twice at full size, on a machine short of CPU, killing a node led to 3 million failed requests and no recovery. The load retries
each refusal from a timer of its own, as an application would. The retries took the CPU that the nodes needed, and queued on
the connection's lock ahead of its reader. The window took that for overload and stayed shut, which made more retries.

To repeat it, run `grow --short --to 7 --ranges 2000 --bytes 1GiB` at `--scale` 0.6 to 0.9, which keeps 6 or 7 of a VM's 8 cores busy, and
confine the nodes for 4 s. Below are the seconds from then until write p99 stays under 500 ms, and in brackets the thousands
that failed. "No" is not within 26 s. The VMs' speed varied threefold by median latency, and the slow runs are the bad ones.

| | Squeezed to two cores | To one |
|---|---|---|
| Before | No (1,171), no (663), 3 | No (335), 19 (3) |
| No lock to ask the window | No (430), 19 (16), 17 (12), 4 | |
| And refusals withheld beyond two for each answer (`6f74bea`) | No (362), 6, 4, 2 | |
| Lobbies, with refusals tried every 2 s (`1a2bb41`) | 2, 2, 2, 2 | No (547), 7 (12) |
| **Lobbies, with tries further and further apart** | 5, 2, 1, 1 | No (124), 7 |

Withholding still left two retries for each answer, which is too many for a nearly full machine. A call that waits is not
retried at all. `TestRetriesDoNotOutliveASqueeze` is a model of this, and collapses without the brake. Three runs of
`failover --short --scale 0.35` refused nothing and failed nothing, and every range answered again within 1.43 s.

## It collapsed again at full size
On 32 cores, on a day when the host was slow, `failover --short` did not pass three times running. The brake had been tested
by squeezing all nodes. Here it was one: a node just restarted reads from Pebble until its row cache fills, at 60 µs a get, and
then took a dead node's leaders too. Its refusals stayed below what the five others' answers paid for, so the brake stayed off.

| Build | Outcome |
|---|---|
| `e67c66e` | Fell behind after the fourth fault, and had not recovered when we stopped it 170 s later. Builds shared the machine for part of that |
| `19d9853`, to look at it, with a squeeze of our own first | 62,919 failed; 4.7 million refusals. A fifth of the load's CPU was the runtime's timers |
| No timer until a call's alarm is near (`588c192`) | 210,775 failed; 12.9 million refusals |
| Never refusing, as an experiment; its first four faults | No lasting backlog |
| Retried puts are recognised (`f7247c6`) | Passed: no failure or refusal, and every range back within 1.6 s. **But the host had become quick again** |

So the last row proves little, and we compared the two commits side by side, each on 14 cores, changing sides each time:
`grow --short --to 7 --bytes 1GiB --ranges 4000 --before 35s`, with two nodes confined to one shared core for 8 s.

| | Thousands failed | Thousands of refusals | Write p99 under 500 ms again, after the squeeze |
|---|---|---|---|
| `588c192` | 1,597; 473; 27 | 5,047; 8,360; 4,384 | Not in 26 s; not in 26 s; 12 s |
| `f7247c6` | 116; 68; 7 | 554; 328; 241 | 24 s; 12 s; 8 s |

The router remembers a hash of one refused put in 16, and one that comes again spends 4,096 refusals' credit. Only puts can be told
apart, by their values, so a storm of gets or increments must still run the credit down. Callers who do not retry are refused at once, as before.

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
- *Leaving out of the wait the time that answers lie unread.* The retries alone still took the CPU.
- *Bounding the load's own retries* (`ac33ec6`). It eased a fault run that had failed and mended nothing, so it was undone.
- *Read workers that yield every 200 µs, and answer in batches.* No more was kept, and write p99 went from about 1 s to 7 and 9.
- *Wrong guesses at the first collapse:* cold row caches on the new leaders (right, the second time), and one range's refusals closing a whole connection's window.

## Still open
- A restarted node is cold for about a minute, yet gets its leaders back in ten seconds. Filling its row cache by scans would be far cheaper.
- Waiting is not free: the load took 2.7 cores for its usual 1.5. So a machine with almost nothing to spare works off a backlog
  slowly, as in the last row's "no". With over two million calls waiting, refusals are quick again and so are their retries.
- Beyond four times what is served, refusals come late, even for callers who would not retry.
- The first two seconds of an overload are queued, not refused, which is in the p99 above. The planner does not know of it
  yet either, so a handover that it orders just then can still cost an election.
- Nodes have only their fixed bounds. Thousands of clients with a few requests each would stay under the least window
  of 32. Several clients have been tried only in a model (`window_test.go`).
