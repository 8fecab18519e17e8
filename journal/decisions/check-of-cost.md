# A check of cost, by counts

**The problem.** In 0.4.0 the default read became seven times dearer than a read under a lease, and no test noticed. None may assert speed, since tests share a crowded machine,
and the one benchmark of a get measured only the lease.

## What to measure
| Measure | Numbers | Verdict |
|---|---|---|
| CPU time | In a study of 0.4.0, one build's get took from 12 to 25 µs. A patch that changed nothing seemed to gain 3 to 15% on puts | Dropped |
| System calls, by `strace` | `clock.Now` stops caching when a call takes over 2 µs, and its calls were then 87% of a get's | Dropped. For the same reason, the statements of `base/clock` are left out |
| Allocations, from `/metrics` | The study's way. It is steady, but a scrape allocates too | The counting build reads Go's runtime instead |
| **Statements and locks from `-cover`, allocations, socket calls, packets, sleeps** | See below | Kept: `tools/cost` |

The load sends a burst and waits for all of it, so that batches do not follow the machine's speed. All processes share one core, in the scheduler's batch class, where waking takes the core from nobody.
The class was not measured by itself. The counting build differs from the shipped one by `-cover` and one file behind a tag.

## What failed
- **Taking off what timers do.** The first version measured an idle second before each phase, and subtracted that rate. After writes, that second has 3.7 to 5.3 million statements, against 0.2 at rest.
  That is work that the writes had put off, and under load it shares their packets. Pipelined sets then came to 0.00 socket calls and sleeps, and a move to between 0 and 37,938 statements.
  Nothing is subtracted now. The rate at rest only widens a margin, so it can never cause a failure.
- **Lone puts on random ranges,** with a pause after each round to read the counters: 18,974 to 24,952 statements within one run. They now go to one range, and the counters are read after the last round.
- **One move at a time** took 75 ms, most of it waiting, so timers were most of its count. Forty run at once.
- **Data on the disk.** A lone put then takes 27,599 statements, not 18,700, and 27 sleeps, not 11. Reads are the same. So the data is in memory, and where there is no room, only reads are judged.

## The verdict
The file has the median of five rounds, and a count fails if the *least* of five is over its margin. A change of the code is in every round, and chance is not: one round of puts ran 13,907 statements, beside four of about 10,000.
A count that falls only asks for the file to be rewritten. Failing there would keep gains more surely, but a faster machine could then fail the gate.

## The spread
14 runs, on a machine whose load average was between 20 and 80. Three shared their core with two spinning processes, one with four, and several with a compiler.
The table has the worst pairing: the file from the run with the lowest median, held against the run with the highest least round.

| Phase | Statements | Locks | Allocations | Socket calls | Packets | Sleeps |
|---|--:|--:|--:|--:|--:|--:|
| `get-1` | +7% | +3% | +21% | +4% | +5% | +14% |
| `get-96` | +4% | +5% | +6% | +4% | +2% | +13% |
| `redis-get-96` | +1% | +1% | +3% | +2% | +2% | +10% |
| `put-1` | +11% | +13% | +26% | +9% | +19% | +19% |
| `put-96` | +4% | +8% | +10% | +27% | +36% | +35% |
| `redis-set-96` | +2% | +4% | +6% | +23% | +28% | +24% |
| `move` | +8% | +13% | +2% | +5% | +7% | +11% |
| Margin | +10% | +15% | +15% | +40% | +40% | +100% |

A lone get has twice these margins, a move three times and a lone put five times. Each also has a small constant for counts near zero, and what the cluster does at rest in the same time.
Those two matter once a get is cheap: under a lease, four spinning processes took a lone get from 727 statements to 863, and from 3.9 allocations to 4.9. Its bursts stayed at 481, beside 503.
The study's margins for socket calls, packets and sleeps were 25, 25 and 50%. They were widened, since a busy core gives *fewer* of these, and a file that was written on one must hold on a quiet one.

## It would have caught the regression
The same build of 0.4.0's reads, with `--reads lease` and by default. With the lease's counts in the file, the default fails every count of these phases.

| For a get | Statements | Locks | Allocations | Socket calls | Packets | Sleeps |
|---|--:|--:|--:|--:|--:|--:|
| 96 at once: lease | 503 | 2.3 | 0.24 | 0.10 | 0.06 | 0.05 |
| default | 3,611 | 20.5 | 15.4 | 0.52 | 0.51 | 0.46 |
| Alone: lease | 727 | 8.3 | 3.9 | 3.0 | 2.0 | 1.1 |
| default | 12,180 | 177 | 46.5 | 11.1 | 10.1 | 8.9 |

## What it does not see
Caches, contention between cores, Pebble, Go's runtime and the disk. Moves are of ranges of 10 KB, so they show a move's fixed cost and not that of its bytes.
`.ci/slow` therefore times `grow` beside the last release, three times each in turns. It fails only if every new run takes a quarter more CPU for a request than any old one.

All runs were on one machine. Spinning processes stood in for a slower one; another kernel or processor has not been tried.
