# Figures that can be trusted

[docs/internals/benchmark.md](../../docs/internals/benchmark.md) says what the benchmark measures now. This entry says why it changed after `054a3ef`.

## The problem
We were about to rewrite the hot path, and to judge it by the ratio of two commits' write p99. Four things made that ratio unsafe.

1. **Some runs had bad spells that nobody could explain.** Five runs of `054a3ef` gave a write p99 during the moves of 6.6, 7.8, 9.0, 13.9 and 393 ms. Our machines
   keep written data in memory for ten minutes, so an earlier build can be written back in the middle of a run, and that stops every log on the disk. This reproduced
   such spells, but the runs themselves had recorded nothing that could confirm it.
2. **"Before" included the cold start,** which flattered the ratio of during to before.
3. **"During" lasted until even.** A planner that crawls through its last moves adds quiet seconds, and so improves its p99.
4. **The load used `router.Queue`,** an internal call that no application could make.

## What we chose
**Sync first, and keep a bare sync in the record.** A goroutine writes one page to the nodes' disk and syncs it, every 10 ms, and reads the disk's counters after each. If that
is slow too, Drover's code is not what is waiting. What the disk did meanwhile tells write-back from a disk that stood still. "Busy" means more than the run's own median rate, so
that no constant describes our disk. Only the command calls `sync`. The first version called it inside the run, where the tests and the demo would have stalled everything else on the machine.

**The worse of two windows.** "During" takes each percentile from the window until even or the one until nine tenths have moved, whichever is worse. The second is worked out
from each node's count of replicas, which the record of a run on many machines already had. In one run below, that raised p99 from 276 to 336 ms.

**The public client.** The load calls `client.Start`. A result's bytes are valid only in its callback, so the load's tests overwrite them as soon as the callback returns. In a profile at
36,000 requests a second the generator used 0.9 cores. Checking and timing the answers was 14% of that, and Go's scheduler 36%, so we left the checks as they were.

**The old commit over the same windows.** We considered three ways, and built only the last.

| Way | Why not |
|---|---|
| Compute the windows from its `series.csv` | That has each second's percentiles, and those cannot be merged into a window's |
| Drive its nodes from the new benchmark, with `--binary` | The client's protocol has changed since |
| Copy `internal/bench/windows.go` into it, with a patch of a few lines | Chosen. Both commits cut their histograms with the same code |

The old commit keeps its own client path, `router.Queue`, which cost its nodes less than its public client did. No bare sync runs beside it. Both favour the old commit.

## What the record showed
These runs had three nodes, and shared a 32-core machine with builds and tests at a load average of 30 to 45. They test the instrument, and say little about Drover's latency.

| Run | Write p99 before, ms | During | First 30 s | Longest bare sync, ms | Causes of the slow seconds |
|---|---|---|---|---|---|
| `grow`, a tenth of full size | 60.7 | 15.6 | 4,817 | 4,000 | outside 11, cores 1 |
| `grow`, a quarter | 23.7 | 2,966 | 16.5 | 1,889 | outside 4, write-back 3, drover 1 |
| The same, another seed | 9.09 | 336 | 33.3 | 756 | outside 6, write-back 3, discard 2, cores 2 |
| `hotkey`, Redis port | 20.5 | 2,621 | | 1,154 | outside 8, drover 2 |
| The same again | 15.8 | 6.5 | | 38 | discard 2 |
| `hotkey`, native | 17.9 | 177 | | 344 | outside 1, write-back 1 |

Every run whose p99 reached 100 ms had a bare sync of at least a third of that p99. Without the probe, five of the six would have looked like bugs.

- **A wrong guess: our own `sync` caused the 4 s stall,** which also failed a test that was running. The log showed that `sync` had returned at once, half a minute earlier.
- **Another: a node's start stalls the disk,** since the two longest stalls each came about a second after a join. Eight starts of a three-node cluster beside a bare sync gave nothing over
  200 ms, and the next growth had no stall at its join. We do not know what the host was doing.
- **The first rule blamed Drover for a request that sat through two stalls in a row,** because it looked at one second's longest sync. Those are the two in the first `hotkey` run. It now adds up the stalls that
  the delay spans.
- **The cause is still only an inference.** A second in which a backlog drains after a stall is put down to Drover. A stall of the disk is put down to the cores if threads also waited for them
  much more than usual. Neither mistake excuses a run, as only `outside` does that.

**The cold start** must be within twice the steady p99. It was 79, 0.70 and 3.66 times that, and in both misses the first half minute held a bare sync of 284 ms or more. In the two larger runs, the
median second's p99 was 6.3 and 3.2 ms in the first half minute, and 9.7 and 4.1 ms in the next minute. So we saw no cold start at this size. The one in [first-touches](first-touches.md) needed a full node's heap.

## Checking a busy key
`hotkey` sends one counter 50,000 requests a second, which is too many for Porcupine. It does not need it: every increment is by one, so an answer is its request's place in the key's history.
The check keeps the highest answer so far, the number of increments sent, and which numbers have been returned. On a pipelined connection the answers must also never fall.

The workload keeps reads and writes on separate connections. The counter mixes them on all 24, because a read that follows an increment on its own connection is the hard case for the Redis port.
The runs above had the counter at its full rate, and the workload at 15% of its own. None had a wrong answer or a failed request. The median second's write p99 of the other keys, without
and then with the counter, was 8.9 and 9.6 ms, 8.4 and 5.6 ms, and natively 9.3 and 5.0 ms. That is within this machine's noise.

## Unequal zones
The benchmark decides for itself whether a cluster is even, and had not followed a change in the planner. It expected one node in a zone of its own to hold a replica of every range, which the planner no
longer does, so such a cluster would never have counted as even. It now applies the rule in [docs/operating.md](../../docs/internals/rules.md#zones), still with code of its own.
