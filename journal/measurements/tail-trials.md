# Many small changes against the tail, tried all at once

**The problem.** Write p99 during the moves of `grow` was 0.82 of `054a3ef`'s, where the limit is 0.6, and the CPU for a request was 0.52, where the limit is 0.5.
[An earlier search](../decisions/group-commit.md) had found no single cause. This one tried every small change that a trace or a profile suggested.

**Two changes save a ninth of the CPU, and were kept. None shortened the tail by enough to keep.** [Huge pages](../decisions/huge-pages.md), which cannot be switched by the second, did more.

## Where a write's time goes
A temporary build stamped each write at eleven places, in the client, its leader and the follower that answered first. This is 8 s of four nodes at `grow`'s load for each node.
The host was slow to wake idle cores that day, so idle-class loops kept them awake. Times are in µs, and are means over the writes whose total was near that percentile.

| Step | Near the median | Near p99 |
|---|---|---|
| From when it was due until it reaches the leader | 700 | 2,240 |
| Waiting for the leader's round, and that round | 790 | 1,320 |
| Waiting for the follower's round | 320 | 490 |
| From there until the follower starts a sync | 860 | 4,240 |
| The sync | 1,130 | 5,190 |
| The round that acknowledges it | 360 | 630 |
| Waiting for the leader's round, and until it answers, which may need a second sync to end | 1,010 | 2,640 |
| Back to the caller | 200 | 490 |
| **Total** | **5,370** | **17,240** |

So on this machine more than half of the tail is the one disk that all nodes share. Its ext4 has no journal, and so a sync is up to three requests in a row: the data, the inode
whenever the file's time has changed, and a flush. The inode took a quarter of the disk's time for syncs. We found no safe way to avoid it.

## Method
Whole runs differ by more than these changes do, and a run that takes settings in turn gives each only a few seconds. So in every second, all processes switched each setting on or off at random,
and each independently of the others. Every second then says something about every setting. We fitted the logarithm of each second's figure, less that of its neighbours, by least squares.

Each trial was six runs of `grow` with 1.5 GB, on a VM of 32 cores that ran nothing else: 175 seconds before the join, and 355 during the moves. The switches were edits of a few lines, and were not committed.
The figures are changes in percent. Their standard error is about 1 for the median, 1.5 to 2 for p99, and 1.5 for the CPU in the first trial and 2.3 in the second.

## The first trial: rounds and wake-ups
On an Intel host, where the median second's write p99 during the moves was 9.1 ms.

| Setting | CPU before | Write p50 during | Write p99 during |
|---|---|---|---|
| **The loop spins for the last shards, and does not sleep** (kept) | −3.7 | −1.6 | +2.8 |
| **A round takes another thread for each 500 µs of work, not 250** (kept) | −8.1 | −3.2 | +2.8 |
| For each 125 µs | +4.8 | +4.9 | +0.6 |
| A sync that has ended is acknowledged, and the next started, before the round reads its sockets | −2.3 | +3.3 | +8.2 |
| A sync that ends within a round is acknowledged in it | +0.3 | −0.3 | +1.1 |
| The loop never waits for the disk alone | +7.4 | −14.4 | −2.1 |
| A woken shard thread is put where Go's other threads take it at once | +2.1 | −2.1 | +0.2 |
| The node's short locks spin for 50 µs before they sleep | +0.1 | −1.2 | −1.0 |
| The same in the client | −0.4 | −0.5 | −1.1 |
| A timer slack of 1 µs, not 50 | +1.8 | −0.8 | −1.4 |
| Eight processors for Go, not 33 | +0.7 | +0.8 | −0.4 |
| A client may send to a node in every step | +2.1 | +2.2 | +0.7 |

The two that were kept may cost 3% of the tail each, which is twice the standard error. We took that for the CPU, because machines of 4 cores have none to spare.

## The second trial: the scheduler and the disk
With those two changes in place, on an AMD host, where that p99 was 11.7 ms. Background threads are the committer, flushes, compactions and snapshots. Tying them to threads may be
why a request cost 51 µs here, where it had cost 35; we did not separate that from the host.

| Setting | CPU before | Write p50 during | Write p99 during |
|---|---|---|---|
| Another thread for each 1,000 µs of work | +0.8 | +0.3 | +5.6 |
| Background threads in the idle class | −2.8 | −4.2 | −5.8 |
| At nice 15 (in force for half of its seconds) | −3.1 | −1.0 | +0.6 |
| With time slices of 20 ms (likewise) | +1.1 | −3.0 | −2.3 |
| The gap between syncs is twice as long | −1.3 | +4.2 | −7.3 |
| A client's steps are twice as long | −1.6 | +3.3 | 0.0 |
| The client's locks spin, again | −0.1 | +1.2 | +2.4 |
| The load generator has short time slices (to find its share) | +0.9 | −1.6 | −2.6 |

The idle class [is not safe](cost-of-moves.md#giving-the-core-back). The longer gap helps only because ten nodes share one disk, and [callers who wait would pay for it](cpu-budget.md) on any disk. Both together would not reach the limit.

The whole runs of these two trials had a write p99 during the moves of 15.9, 10.2, 10.4, 8.9, 10.4 and 9.7 ms, and of 14.6, 36.4, 16.9, 27.6, 11.9 and 9.7.
We had begun on another VM of 32 cores, but its host withheld a tenth to a half of them. One run of `127170b` there had 62 ms, and in one with six settings the load generator fell seconds behind.

## Wrong guesses
- **That the tail follows the median.** A write waits for four rounds, so we set out to put what is urgent first in each. Never waiting takes 14% off the median, and nothing that we can see off p99.
  Starting syncs sooner even made p99 worse, probably because it makes more of them.
- **That the client's lock made its callers late.** Go's tracer showed them blocked on a connection's mutex for 18% of the time. That was on a busy host and under the tracer. Spinning changed nothing on a quiet one.
- **That profile-guided optimisation would be worth having.** Two nodes built with it used 2 to 4% less CPU than two beside them, in one run. It has every library compiled again for each program, which took six minutes of CPU, and needs a profile that goes stale.

## What would be needed
With no sync at all, write p99 during the moves [was 6.9 ms](../decisions/group-commit.md#on-the-machine-that-grow-is-judged-on), and the limit is about 7.0. Reads, which meet neither the loop nor the disk, have a p99 of 4.
So the limit needs far less of both the disk and the cores than ten nodes and their load take from one machine. We know of no change to a node that gives that.
