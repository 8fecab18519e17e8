# Thousands of clients on starved nodes

**The problem.** `overload-many-clients` of `tools/check` sets 2,000 clients on three nodes that share one core. With three busy loops on that core too,
the cluster [served next to nothing until 42 s after the flood had ended](admission.md#a-collapse-under-thousands-of-clients), and 30,000 writes ended as unknown.

## The cause
We counted what clients sent and what nodes read, every two seconds, and took profiles and goroutine dumps during a collapse.

1. **A client took a node for silent after 300 ms, however many clients the node had.** A starved node needs longer than that to answer one ping from each of 2,000. So in the first two seconds, 4,008 connections fell silent.
2. **Silence made work that needed no credit.** Nearly every call that was sent from then on was a retry of a write in doubt. Calls that had nowhere to go looked their routes up again, about 20,000 times a second.
3. **Each lookup took a goroutine on the node,** up to 32 for each connection. One node had 75,237 of them waiting for one mutex. The event loop takes its turn with all other goroutines, and one node's finished no round for 45 s.
4. **The node did not know that it was late.** It timed only the calls that it answered, and a period without answers made the pool grow. So clients got their credit back, and sent more.

Our guess had been right about retries, pings and lookups. It was wrong about dials: clients made almost none. The listen queues had overflowed with the nodes' own connections, on which they asked each other about routes.

## What we changed
Each change is to admission control, or to a limit that was there.

- **Lookups and retries of writes in doubt need credit.** They go before other calls, and are never refused.
- **A client's timeouts grow as its share shrinks.** The waits of 100 ms before a ping and 300 ms before silence are up to eight times as long. They are unchanged below about 1,000 clients, or 60 at a congested node.
  A node tells a new connection at once if its share is small, and the writes that need a ping share one.
- **At most 256 lookups wait on a node,** for all connections together. Others are answered at once from the range map, as is a repeated lookup at a congested node.
- **Calls that have waited 200 ms for the loop count as late,** and a period without answers leaves the pool as it is.
- **A connection that has been idle first gets its share among all open ones.** The shares of 2,000 that woke together used to add up to eight pools.

## All runs
Every run has the three busy loops. "Shared" is a machine whose other cores and disk were busy with other work. Most builds had the counters in them, and the runs on VMs before the last change had `--memory 4GiB`, where the scenario has 2.
"Redis writes in doubt" are those of the recorded clients, whose commands have 2.5 s. No answer was wrong in any run.

| Build | Where | Passed | Served a second, in stretches of 5 s | The flood's writes in doubt | What failed |
|---|---|---|---|---|---|
| Before | Shared | 0 of 2 | 180 to 651 | 26,919; 27,350 | The collapse |
| A timeout that doubles with each silence, and a pause after each call | Shared | 0 of 1 | 128 to 3,458 | 0 | Ranges took no write for 5 s |
| Timeouts by share, and the pause | Shared; VM | 2 of 2 | 4,653 to 8,499 | 0 | |
| The first commit, which has no pause | VMs | 2 of 2 | 9,916 to 14,386 | 0 | |
| The same | Shared | 2 of 9 | 135 to 10,461 | 0 | Seven had 1 to 28 Redis writes in doubt, one of them when the disk stalled. In two of those, ranges took no write for 5 s |
| With the grant for new connections, and the shared ping | Shared | 0 of 3 | 3,308 to 12,819 | 0 | 2 to 4 Redis writes in doubt |
| **All changes,** with waiting calls counted as late | Shared | **6 of 6** | 6,820 to 13,299 | 0 | |
| The same | A 4-core VM | **6 of 7** | 6,729 to 10,889 | 0 | 3 Redis writes in doubt. An eighth run was cut short when we gave up the VM |

With all changes, no call failed three seconds after the flood, and p99 then was 16 to 81 ms.

These runs changed the scenario, and gave 3,500 clients one address each. None has the last change, and those on VMs are of the first commit.

| Scenario | Where | Passed | The flood's writes in doubt | What failed |
|---|---|---|---|---|
| 500 clients | VM | 1 of 1 | 0 | |
| 2,000 Redis connections, with pipelines of 16 | VM | 1 of 1 | 0 | |
| One node killed 4 s before the flood | VM | 0 of 1 | 0 | Only that 11 recorded writes were in doubt. The first was lost with the killed node's connection |
| 3,500 clients | VM; shared | 0 of 3 | 0 | 7 to 20 Redis writes in doubt. One had ranges without a write for 5 s, and in one the disk stalled for 4 s |
| 3,500 clients, with the grant for new connections | Shared | 2 of 2 | 0 | |

We could not try 5,000 clients, because a process could open only 20,000 files.

## Which change matters
We switched off one change of the first commit at a time, for one run each on a VM.

| Without | Passed | Silences | Served a second |
|---|---|---|---|
| Nothing | Yes | 2,192 | 10,619 to 14,386 |
| Timeouts by share | No | 108,239 | 2,182 to 2,753 |
| Leaving the pool alone in a period without answers | No | 3,477 | 3,837 to 10,487 |
| Credit for lookups and retries | Yes | 1,202 | 9,112 to 13,895 |
| The bound on lookups | Yes | 940 | 6,869 to 11,585 |
| The share of an idle connection | Yes | 4,189 | 9,672 to 12,967 |

The longer timeouts keep the collapse from starting, and the credit and the bound then show no gain. We kept those two because they limit what follows if it does start: with them alone,
20 of the flood's writes ended in doubt, not 27,000. The share of an idle connection is what lengthens the timeouts of a client's first call.

## What we did not keep
- *Doubling the waits with each silence,* as TCP does with its timeout. Each connection had to fall silent several times to learn what the node knew already.
- *A pause after each call that cost more than the connection's credit,* so that a connection could have less than one call in flight on average. It served about 40% less, and the model's sweep failed with it.
  With 3,500 clients it passed one run of two, and with a node down it served half as much.

## `surge` after these changes
These are all four runs, with 3 nodes that grow to 4 on 8 cores of the shared machine. They gave the growth 10 s, so none got even. No request failed, no write ended as unknown, and no answer was wrong.
Misses are bold, times are in ms unless marked, and † marks a p99 that was nearly all the load's own lag. The records are in [surge-many-clients.json](../measurements/results/surge-many-clients.json).

| Build | Load | 1.6 times: answers ÷ peak | p99 | Ten times: answers ÷ peak | p99 | Elections | Until p99 is normal, s |
|---|---|---|---|---|---|---|---|
| The first commit | The usual mix | 1.43 | 387 | **0.60** | **4,129** † | 0 | **7** |
| The same, with every core kept busy at idle priority | Two writes to each read | 1.06 | **606** | 1.21 | **635** | **1,009** | 1 |
| All changes | Two writes to each read | **0.38** | **2,073** † | 1.22 | 301 | 0 | **7** |
| All changes | The usual mix, through the Redis port | 0.96 | **664** | | | 0 | 1 |

On 2,000 Redis connections, the last run answered 1.00 of the peak, with a p99 of 115 ms. **No run met every limit, and we changed nothing for `surge`.** In the runs that we examined, the share followed what the nodes' cores could do:

- **A core's speed varied threefold.** A fixed computation, which each node timed every two seconds, took 27, about 50 or about 80 µs. In the first run it took about 50 throughout the surge, and often 28 while the peak was found.
  The 1,009 elections were those of one node, which was shunned after it had stayed at 80 for several seconds.
- **The peak is the best five seconds, and the surge may meet a compaction.** In the first run's surge, flushes and compactions took at least a fifth of the nodes' CPU. Their loops were never idle, so they did not lack credit.
- In the third run, the host took 50 to 95 ms of CPU time a second from the end of the climb on, and none before. The nodes then refused calls even at half the peak.

So these runs cannot show whether the limits on the share are met. That needs quiet machines, with the load on its own.

## Still open
- A connection may always have one call in flight. With 2,000 on such nodes a call can take about a second, and a Redis write that has also waited for credit can then run out of its 2.5 s in flight.
- A node with thousands of clients that is paused or cut off is taken for silent only after up to 2.4 s.
- The simulator has no CPU to run short of, so each change has a test of its own, and only `tools/check` shows the whole.
