# Where the CPU went

**The problem.** The first `grow` at full rate did not keep up on 32 cores: median write latency was 150 ms or more
before anything moved. The plan had allowed about one core a node; it took 2.7 to 3.1, and the load generator another 4
to 5. Above about 20 busy cores, every thread that wakes may wait for another's time slice, and a write wakes a dozen.
So on one machine the tail is bought with CPU.

Unless said otherwise, figures are from `drover bench grow --short --before 15s --bytes 1.5GiB --profile`, single runs,
on a machine that had other work. They chose the next step; the comparison that counts is in
[the figures before 0.3.0](performance-before-0.3.0.md).

## What helped
**Pacing the client's sends** (three runs each, alternately, on a quiet machine). An idle core picks up each request as
it is queued, so every one cost a send and several wake-ups. Holding a send until the last was answered:

| | Write p50 before, ms | Write p99 during, ms | CPU of the whole run, s |
|---|---|---|---|
| At once (`a93f14a`) | 151, 194, 6,881 | 1,237, 1,368, 9,830 | 1,705, 1,745, 2,439 |
| Paced | 3.6, 3.9, 4.5 | 42, 56, 86 | 1,331, 1,332, 1,478 |

We had first removed the pacer (`144c067`), because a small benchmark showed 0.17 ms more at p50 and no gain.

**A row cache.** We had counted 6 to 19 µs for a Get in Pebble. It was nearer 25, and over a quarter of a node's CPU:
misses in a cold 128 MB skip list, then in the block cache's map, for several tables and a file of values.

| | `storage.Get`, share of a node's CPU |
|---|---|
| No cache | 31% |
| `fastcache`, filled by reads (`505e7e4`) | 19 to 23% |
| Our own, also filled by a leader's writes and by snapshots | 10%, half of it followers' conditional writes |

`fastcache` appends every rewrite to its ring, so by our arithmetic the hot range alone would flush it in 80 s; and a
cache filled only by reads misses once for each key on each new leader, which is just when a growth can least afford
it. `freecache` rewrites in place but lives on Go's heap, where it would set the collector's pace; it was not tried.
The cache takes 3/8 of `--memory`, from the block cache and the collector's headroom.

**Waking the load generator less.** Its writers slept 50 µs at a time. They now sleep 250 µs, which counts as latency.
This changes the driver, not the store, and is part of any gain against the baseline commit.

## What did not
- *A least time between turns of the loop* (400 to 800 µs), for larger batches: with 500 µs and fewer threads, 2.2
  cores a node against 2.4, but write p50 went from 2.9 to 4.9 ms and p99 from 17 to 21. Not committed.
- *Short scheduler slices* (`sched_setattr`, 100 µs): p99 27 against 48 ms while the machine was busy, and 10.6 against
  8.7 when it was quiet. Not committed.
- *Fewer threads for the load generator:* its sleeps each hold one, and it fell seconds behind.
- *Huge pages* (in `32cb440`, removed in `3677e12`). A trace showed readers waiting up to 13 ms for the row cache's lock
  while the committer touched a fresh huge page; without them read p99 fell from about 5 ms to 3.3. For Go's heap, write
  p99 was 7.8 ms before and 20.9 during the moves with them, and 11.7 and 17.7 without: no gain that one run could show.

## What is left
Of a node's 2.0 cores before the moves: the loop 29%, network calls 12%, Go's scheduler 13%, gets and scans 15%,
committing to the memtable 9%, the log's syncs 5%. No function of ours is above 4%; the loop's time is misses, as it
follows Raft's pointers through replicas that nothing has touched for 100 ms. It is busy 55 to 65% of the time, so it is
the next limit: sharding it, or fewer messages for each write, is the next design to try. Collections take 10 to 27 ms,
every 10 s or so.

Later work on the tail, which corrects some of this, is in [wake-ups.md](wake-ups.md).
