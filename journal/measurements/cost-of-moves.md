# What moves add to write latency

**The problem.** On a 32-core machine, `grow`'s write p99 was 7.5 ms before the join and 10.2 during the moves. We did not know how much of that rise the
moves cause, nor by which path.

**Method.** Whole runs differ by more than the effects that we looked for. So each experiment switched a setting many times within one run, by the wall clock, on all nodes at once.
The runs were `grow` with 3 nodes growing to 5 at a fifth or a quarter of the load, on each of two cloud VMs of 8 cores. We call them A and B; the host of B often took its cores.
These machines see about twice as many moves for each core as the 32-core one does, which was not available for this work. The counters and switches were not committed.

## Moves on and off
Snapshots started only in every other second, at `c62d416`. Each figure is the median of about 45 seconds.

| | A, off | A, on | B, off | B, on |
|---|---|---|---|---|
| Write p99, ms | 6.05 | 8.00 | 7.78 | 11.25 |
| The load generator's own lag at p99, ms | 1.17 | 2.54 | 1.73 | 3.32 |
| Rounds of over 1.5 ms in which the kernel took the loop's core, ms a second | 10 | 36 | 27 | 83 |
| Rounds of over 1.5 ms with no such cause, ms a second | 0 | 0 | 0 | 2 |

Write p99 was 5.75 and 5.96 before the join, and 6.42 and 8.26 after the moves. So the rise has two parts.

- **More nodes cost one machine more.** A new node with almost no data already makes 2,300 rounds and 1,400 syncs a second. No pace removes that.
- **A snapshot takes cores from threads that carry requests.** Each one of 570 KB costs about 10 ms of CPU in these VMs, in bursts of milliseconds. Half of that is the receiver's
  kernel, mostly touching fresh pages for the table and the row cache. A thread that wakes on such a core waits for the time slice to end. Even the load generator does.

**What we suspected wrongly,** from the same counters in a run at a steady 10 MiB a second:

| Suspect | Found |
|---|---|
| Leadership transfers hold writes | Under 0.1 writes a second, of 12,500, waited over 1.5 ms to be proposed |
| Clients' routes go stale | 22 requests a second were refused and sent again, of 59,000 |
| Configuration changes load the loop | Applying them took 0.5% of the old nodes' CPU, in a profile at full size |
| Page faults hold up a new node's loop | Long rounds with faults and no other cause took under 0.4 ms a second |

## Giving the core back
Here the setting changed every 230 ms. Each figure is the geometric mean of those slots' write p99, measured in the nodes, divided by that of the slots with no change.
Its standard error is 0.03 to 0.05. The last column is `flood`, on VMs of 4 cores.

| The threads that move snapshots | A | B | A again | B again | `flood` |
|---|---|---|---|---|---|
| **Call `sched_yield` after each chunk** (kept) | 0.92 | 0.91 | 0.94 | 0.93 | 0.95 |
| Run at nice 10, with a long time slice | 0.87 | 0.91 | 0.94 | 0.95 | 0.95 |
| Run in the idle class | 0.83 | 0.89 | | | |
| Have a long time slice only | | | 0.98 | 1.01 | |

In the first two columns each change also had the row cache prepare its huge pages one at a time. That alone gave 1.02 and 1.09, so it was dropped.

**Yielding stays** (`5477b2b`), for moves that balance. It wins back 5 to 9% of p99, where the moves add 35%. The idle class wins more, but it is not safe. A process without privileges cannot
raise a thread's priority again, and a starved thread that holds a lock, or that the collector waits for, would stop its whole node.

In `flood`, letting a sender save up only 0.5 ms of its budget, in place of 4, also gave 0.95. It was not kept, because late timers would then cost speed, and we had no time to measure how much.

## Work that moves caused for nothing
Both were found by counting, and changed in `14d240d`. Their effect on latency was too small to show on these machines.

- **Old nodes rewrote files of values while replicas were still leaving,** at 27 MB/s in all during the second half of a full-size `grow`. Each such file was about to lose more values.
  While replicas leave and the disk has room, 40% of those files may now be dead, in place of 20%. The rewriting then follows the moves.
- **Opening and closing a snapshot's view each ended a layer of writes,** so a sender committed 38 layers a second in place of 7, and Pebble got a busy key once for each. Closing no longer ends one.

## A node that outgrew its memory
In one `flood`, the kernel killed a new node that held 3.1 GB, with `--memory 2GiB`, while replicas were being compared. The other new nodes had reached 2.9 to 3.1 GB.
[An earlier entry](flood.md) had seen 2.5 GB, and had not looked for the cause.

With cgo, Pebble takes the blocks of its cache from glibc. That gives threads arenas of their own, and goroutines change threads, so memory that one arena had freed was of no use to the next.
Storage alone, with a cache of 512 MiB, after three rounds of gets and scans:

| Arenas | Resident, MiB |
|---|---|
| Up to 32, as on 4 cores | 1,511, and still growing |
| 2 | 820 |
| **1** (`4cd84ab`) | 574 |

The three took the same time. `TestTheBlockCacheKeepsItsSizeWhicheverThreadsFillIt` fails without the limit. Builds without cgo never had the fault.

## What is left
The receiver's fresh pages, and the sender's fetching of values one block at a time, are most of a snapshot's CPU. Not filling the row cache from snapshots gave 0.92 on A and 1.05 on B, in a coarser trial.
