# Where the slowest writes were

**The problem.** With the [log's discards](../decisions/disk-tail.md) gone, write p99 under the `grow` load was still 10 to 15 ms, five
times the median, before anything moved. The profile was flat, and the machine woke 175,000 threads a second.

## Measuring on a machine that will not hold still
The same commit gave a p99 of 6 ms and, twenty minutes later, 14. Comparing runs told us nothing, and for half an hour we
believed what it told us. Two things worked.

- **Switch the change on and off every second,** in all processes at once by the wall clock, and compare the medians of odd
  and even seconds in `series.csv`. With nothing switched, the two halves' p99s differed by up to 2.4 ms and their CPU by
  2%. So each p99 below is a hint; the [alternating runs](performance-before-0.3.0.md) are the evidence.
- **Look at episodes, not at profiles.** Log every request that takes over 8 ms, group them by time and node, and read the
  samples of `perf` for just those milliseconds. That found both real causes in one run.

## What the episodes were
1. **A loop stuck on one core.** For 100 ms at a time one node's writes were slow and its reads were not, and half of the
   loop's samples were inside the disk's interrupt handler. This machine sends all of those to one core. A loop that is 60%
   busy cannot keep up on half a core; so it never sleeps, and the kernel places a thread only when it wakes.
2. **The load generator's collections:** 50 ms of late requests every 6 s, which is most of the slowest 1% by itself.

## What was tried
Ten nodes on 32 cores unless it says six, 1 GiB of data, 18 to 24 s a run. Each cell is off → on.

| Change | Cores, all nodes | Write p50 | Write p99 | Kept |
|---|---|---|---|---|
| Whoever brings mail runs the idle loop, and writes what it sent | 17.6 → 17.3; 18.1 → 17.6 | 2.63 → 2.50; 2.84 → 2.80 | 15.9 → 13.3; 10.8 → 10.0 | `d83b4af` |
| No `Advance` for an acknowledgement that commits nothing (six; ten) | 14.9 → 14.8; 17.0 → 16.7 | 2.14 → 2.06; 2.56 → 2.35 | 14.9 → 10.9; 10.4 → 9.1 | `58a29d1` |
| A busy loop changes goroutine every 2 ms (six) | 15.6 → 15.8 | 2.72 → 2.75 | 10.9 → 8.7; **reads 2.6 → 4.5** | `fae921b` |
| The load sends on a shared 500 µs tick | its own: 6.4 → 5.0 | 2.58 → 2.55 | 10.8 → 14.4 | Yes, for the CPU |
| Appends wait for the sync in flight before the loop sees them | 16.4 → 16.2 | 2.96 → 3.06 | 10.7 → 12.6 | No |
| All mail waits for it: one round for each sync | 16.9 → 14.5 | 2.34 → 4.08 | 11.6 → 10.0 | No |
| Three threads a node, not six; two | 16.9 → 15.6; 17.4 → 12.9 | 2.74 → 2.46; 2.77 → 2.98 | 10.6 → 12.6; 10.9 → 15.7 | No |
| Each node confined to five cores | 16.3 → 15.4 | 2.40 → 2.27 | 9.3 → 10.2 | No |
| Scheduler slices of 100 µs; 400 µs | no change | 2.99 → 3.15; 3.02 → 3.20 | 14.4 → 16.2; 13.8 → 13.5 | No |

Two more could only be compared across runs, and showed nothing: one `epoll` thread that reads all peers as coroutines
(361,000 context switches a second against 350,000), and huge pages again (16.5 cores against 16.8). The losers were a few
lines each behind a switch, and were never committed.

## The wrong guess
We took the tail for a lack of CPU, since 22 of 32 cores were busy. But freeing four and a half of them did not lower it,
and **six nodes carry the same load on 10 cores**, at a p99 of 30 to 40 ms; on 13 it is about 16, and on 20 about 7. Every queue here
batches by itself, so the system spends whatever it is given on smaller batches. A saving shows up as more rounds, not as
idle time. So cores in use on an uncrowded machine say little about cost; [`peak`](etcd.md) says more.

## What is left
The loop is one thread. It is about 60% busy on six nodes, and 50 to 90% on cloud VMs, whose slowest sets the cluster's
p99. Its time is cache misses in Raft's structures and the allocations of its messages, with no function above 4%.
Several loops a node would need a log and a liveness tracker that they can share, and was not built.

It also bounds `peak`. With 1,024 callers each of three nodes uses 1.5 cores of 32, of which the loop is 0.92: 19 µs for
each write on each replica. Raft's `Step` and `Ready` are two fifths of that, and applying a quarter.

Through the Redis door the machine really is full at ten nodes: write p50 goes from 5 to 15 ms as they join. Holding each
node-to-node request for at least 1 ms there left the median as it was, and took p99 from 30.6 to 26.2 ms. Not kept.
