# Where the tail of a write comes from, and a gap between syncs

**The problem.** After the move to [rounds](rounds.md), write p99 during the moves of `grow` was 0.92 of `054a3ef`'s, where the aim was 0.6. We guessed that
long rounds were the cause, and planned several event loops. This entry tests that guess. **It was wrong, and no single cause was found in its place.** One change
came of the search, and it helps only where a node has a fast disk to itself.

## Method
A temporary build recorded each round, each sync and each write in the nodes. All nodes changed one setting every two seconds during a run, so that the machine's own drift
met every setting alike. A figure is the median of one setting's seconds, and then the median of the runs. The settings were edits of a line or two, and were not committed.

## On the machine that `grow` is judged on
Six runs of `grow` at its full size, on a VM of 32 cores that ran nothing else, at `7da2abb`. Each run has 10 to 12 seconds of a setting before the join, and 4 to 6 during the moves. Times are in ms.

| Setting | Write p50 before | Write p99 before | Write p99 during | Read p99 during |
|---|---|---|---|---|
| As it was | 4.1 | 7.7 | 9.6 | 4.3 |
| The log is not synced at all (to find the disk's share) | 2.1 | 5.7 | 6.9 | 4.3 |
| Flushes and compactions are paused | 3.9 | 7.0 | 9.1 | 4.4 |
| The loop never waits for the disk | 3.0 | 6.9 | 9.3 | 4.6 |
| At least 900 µs from one sync to the next | 3.9 | 7.6 | 10.2 | 4.5 |
| A round is never spread over more threads | 3.9 | 9.0 | 20.0 | 4.8 |

- **With no sync at all, write p99 is still 6.9 ms.** The aim on this machine is about 6.6. The prototype that the rounds were modelled on has 8.4 to 9.2 ms here, with no moves.
- **Reads have a p99 of 4.3 ms, and they meet neither the loop nor the disk.** The load generator alone is 2.3 ms late at p99. So nearly half of a write's tail is threads that wait for a core.
- **Rounds are short.** Half last 0.6 ms, and the loop spends only 2% of its time in rounds of over 1.9 ms. More loops could win little of the 9.6.
- **The shared disk is saturated by syncs.** One takes 0.7 ms with six nodes and 1.0 with ten, where it takes 0.3 with three. That is about 2.7 ms of the tail.
- **Spreading a large round is worth a factor of two during the moves,** which [rounds](rounds.md#using-more-cores) could not show on a faster machine.
- Never waiting for the disk takes a quarter off the median and little off the tail. It costs a fifth more CPU ([rounds](rounds.md#how-long-to-wait-for-the-disk)), so the wait stays.

## Waiting for a core
A trace of the scheduler, on a VM of 8 cores that was 60% busy, showed 340 threads a second waiting for over a millisecond behind another thread, while two cores on average were idle.
That kernel packs threads onto few cores. We tried what a process may do about it without privileges, on `grow --nodes 3` at about a quarter of its rates, on VMs of 8 cores.

| Setting | Write p99 as it was | With the setting | Runs |
|---|---|---|---|
| Time slices of 100 µs for the nodes and the load, before the moves | 4.5, 3.1 | 3.4, 2.8 | 2 |
| The same for the nodes alone | 4.5, 3.1 | 2.8, 3.1 | 2 |
| Long slices for background threads (committer, flushes, compactions, snapshots), during the moves | 4.5, 3.8, 3.6, 5.3 | 4.7, 2.9, 4.3, 4.6 | 4 |
| `SCHED_IDLE` for those threads, during the moves | 4.5, 3.8, 3.6, 5.3 | 3.3, 2.8, 3.4, 4.2 | 4 |

Two runs are too few for the first two rows: the seconds of one setting differed by more than the settings did. Only `SCHED_IDLE` helped in every run, by a fifth. **We did not keep it.** On a machine
with no idle core such a thread hardly runs, while it may hold a lock that the loop needs, and Go's collector cannot stop the world without it. An overload would then stop storage and the moves, which are the
way out of it. A thread without privileges cannot leave that class again. We did not try it under overload.

## The gap between syncs
Where the disk is fast, a node synced 2,400 to 3,000 times a second, at about 45 µs of CPU each. These are the means of four VMs of 8 cores, with 3 nodes growing to 5.

| From one sync to the next, at least | A node's cores before | Write p50 before | Write p99 before | Write p99 during |
|---|---|---|---|---|
| First run: no gap | 0.86 | 1.67 | 3.5 | 6.5 |
| 600 µs | 0.80 | 1.44 | 3.5 | 6.1 |
| **900 µs** | 0.77 | 1.66 | 3.7 | 6.2 |
| No gap, but rounds of at least 400 µs | 0.85 | 1.96 | 3.7 | 6.7 |
| Second run: no gap | 0.83 | 1.50 | 3.4 | 7.7 |
| **900 µs** | 0.74 | 1.55 | 3.2 | 6.9 |
| 900 µs, and the loop never waits for the disk | 0.81 | 1.50 | 3.2 | 8.0 |
| 1,300 µs | 0.70 | 1.87 | 3.5 | 8.0 |

A gap of 900 µs saves a tenth of a node's CPU and a third of the bytes that it writes, and costs no latency. We had expected the median to rise by half the gap. It does not, because
the loop waits for the disk only while a sync is under way. A write now waits once for the gap, in place of four times for a round.

A fixed gap does hurt a few callers who each wait for their answers. These are writes a second on three nodes, on two VMs:

| Callers | No gap | Always 900 µs | The kept rule, on a later build |
|---|---|---|---|
| 1 | 1,320; 1,878 | 610; 584 | 1,504; 1,254 |
| 4 | 4,416; 4,343 | 2,483; 2,357 | 5,126; 3,993 |
| 16 | 13,387; 11,527 | 10,862; 12,163 | 14,984; 13,845 |
| 64 | 37,453; 29,196 | 42,453; 35,526 | 37,946; 36,940 |

**So the gap is 150 µs for each replica that waited for the last sync, up to 900 µs** (`store/disk.go`). It reaches its limit once a log takes about 7,000 entries a second. It is counted from the start of a sync, so it
changes nothing on a disk that takes longer than that, such as the shared one above.

## Another wrong guess
The log's files are filled with zeros in pieces of 256 KB, so the page cache holds them in units of that size, and the kernel charges a node 220 KB of output for each sync.
That is only bookkeeping. A synced write of 12 KB took 39 to 55 µs of CPU as it is, 41 to 55 with the zeros dropped from the cache, and 36 to 43 with direct I/O.

The gap was [later lengthened](../measurements/cpu-budget.md), and the loop now waits through it. That entry also settles the question of short time slices.
