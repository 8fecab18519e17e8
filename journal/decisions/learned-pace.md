# Pacing snapshots by a learned baseline

[pacing](pacing.md) supersedes this entry's controller. Its slots and bytes still hold.

**Problem.** Unpaced, one receiver takes 280 MB/s of 570 KB snapshots (490 a second) and 350 MB/s of 256 MB ones
(`BenchmarkUnpaced`, loopback, on a machine that was busy with other work). That is all of a 300 MiB/s disk and three
times a 1 Gbit/s link. The grow run needs about 17 MB/s a receiver, and the flood run at least 50, so no fixed rate
suits both.

## Slots and bytes

- The receiver grants a slot before the sender opens its data: 8 at once, of which 3 may be over 16 MB. Small snapshots
  wait mostly for syncs (an empty one took 3.6 ms alone, and 1.1 ms each with eight at once, sharing ingestions). More
  large ones would only share the same bytes, and each would pin its log for longer.
- A stream counts only against slots of its own priority or lower, so a repair starts at once. For bytes, each priority
  gets four times the share of the one below. Strict order would starve a move that already pins a log.
- The receiver pays for each 64 KB chunk before granting it. Leaving that to TCP would park megabytes in socket buffers,
  and the sender could not tell a slow receiver from a dead one. The sender pays from a budget of its own. Every
  snapshot pays for at least one chunk, which limits floods of empty ranges too.
- Nothing has a deadline. An end that is queued or waiting for bytes says so; only [silence](dead-streams.md) ends a stream.

## The controller

Every 250 ms each node takes the p99 of write latency, log sync latency and loop lag, and compares it with *normal*: the
geometric mean of such windows while it moved nothing, with a memory of 12 s. The rate is multiplied by the fourth root of
allowed ÷ seen, so it settles where latency is at the limit on average. No window counts as more than three times off. Storage that
falls behind halves the rate. It never goes below 10 MiB/s. With `move-rate` set, the rate is that, and only storage lowers it.

- Writes may be 1.1 times normal, rising to 1.3 at 64 MiB/s: a slow-down must buy speed. A receiver of large snapshots has
  1.3 at any rate. The speed that counts is the best of the last two minutes or so (see below). Syncs and lag count only once they are a good part of a write.
- A new node gets data before traffic, and has no normal. Offers carry the sender's.
- Latency may rise for reasons that are not ours. A node that is held down takes a *lull*, 1.5 s in 12 at 1 MiB/s, and learns
  from that. Normal then lies between the lull's quickest and slowest windows, and a lull that moved it by a tenth is repeated
  (neither for a receiver of large snapshots). Lulls go by the wall clock, since each node feels the others' moves; clocks that disagree only blur the measurement.

## The first controller, and why it went
Until `e27e1df` it raised the rate 8% or cut it 20%, against 1.25 times the 80th percentile of the last quiet minute, and it
also learned from time near the floor. So what moves cost there became normal, and allowed more; and a preload in that
minute set the percentile. On an 8-core VM it ran at 30 MB/s a receiver with write p99 at 36.9 ms, against 7.2 before. The present
one, with fewer ranges, stayed near the floor: 10.8 to 15.2 ms against 4.4 to 8.0 ([moving-data.md](moving-data.md)).

`drover bench grow --short` on 32 cores; every run made for this comparison that ended even. Times in ms; no request failed in these.

| Pace, and the code around it | Write p99 before | During | Ratio | Worst 10 s | Until even, s |
|---|---|---|---|---|---|
| First, `00ab194`, on a host that took 3 to 6 cores | 23.3 | 136 | 5.84 | 234 | 80 |
| First, on `e0ce10c` | 15.7 | 23.6 | 1.50 | 27.5 | 80 |
| Present, `e0ce10c` | 16.4 | 22.9 | 1.40 | 27.8 | 79 |
| Present, just before that, `--before 45s` | 25.1 | 24.1 | 0.96 | 31.5 | 90 |
| Present, `f0ffb6b` | 16.4 | 21.8 | 1.33 | 32.8 | 90 |
| Present, `1ae40df` | 34.8 | 22.5 | 0.65 | 48.1 | 84 |
| `--set move-rate=10MiB`, `1ae40df` | 32.4 | 15.5 | 0.48 | 19.1 | 154 |

The ratios under 1 are no merit: those runs had spikes before any move, the last two in their first 30 s, and their
typical second was about 10 ms. One more run, at `00ab194` with `move-rate` 8MB, collapsed under the steady load before any move.

**On this machine the new rule is not shown to be better than the first.** It took as long, and the rate still rose from
about 12 to 25 MB/s a receiver as the run went on. Probably old nodes that have shed load see their own latency fall, lulls teach the
rest that a fuller machine is normal, and no node sees the load generator waiting for a core. The one run held at the floor had
the best p99 and the only worst window under 20 ms, in twice the time. A rule that looks at the cluster's latency, not each node's,
is the next to try.

## The trap at the floor
In the first `full` run, two new nodes that had taken 80 to 110 MB/s fell to the floor and stayed near it for a minute, though their
mean write was hardly quicker there (4.1 to 4.5 ms, against 4.2 to 5.7). The allowance followed the present rate, so a node that
slowed grew stricter, and if any moves at all cost more than 13% it could never climb back. That this was the cause is a guess: the
nodes do not export their reasons. In the tests' plant, with a toll of 20% for any moves, a 3 s bad spell left the rate at 9 MiB/s for
good; with the allowance following the best recent pace it is back at 81. A toll of 35% still holds it down.

**It was not the cure.** Two of the three later runs still ended with one node near the floor, for about 60 and 140 s, and both nodes were
losing cores to their hosts ([full-size.md](../measurements/full-size.md)). There was no run side by side, so what the change gains or costs on real machines is not known.

## Why the last node crawled
From every node's metrics in the `full` runs, 5 s apart. It was the pace: the slow node's 8 slots were full and about 40 offers waited,
and it took in what its own budget allowed. Storage was never behind. A fit of its mean write to its replicas, intake and collections:

| | Each 10 MB/s adds | Each 1,000 replicas add | At the floor, for | Clients' write p99 in the median second |
|---|---|---|---|---|
| Seed 2, from 101 s | 0.1 ± 1.0% | 23% | 30 s, and 45 s | |
| Seed 3, from 137 s | 4.5 ± 0.8% | 45% | about 100 s | 22.1 ms at 12 MB/s, 21.6 at 30, 22.1 afterwards |

- **In seed 2 slowing bought nothing.** The host took 0.8 cores while the node filled, and writes went from 2.2 to 4.9 ms, where they stayed at 10 and at 50 MB/s.
  A lull closed only half the gap between normal and the truth, and there is one in 12 s.
- **In seed 3 it bought the node a little, and clients nothing that shows,** as the node led 0.4% of the writes. Its normal rose as it
  filled, and lulls lagged about 5% behind; moves at the floor cost as much again. That explains about two thirds of a tolerance of 15%.
- No toll for any moves at all was found, so the guess above is not borne out.

Looking for a cure showed a worse fault. **A passing bad spell that met a lull stayed normal until the moves ended,** since a node that
is no longer held down takes no more lulls. So learning faster, alone, costs latency. In models (means of 300 to 1,000 seeds, with 30% noise a window):

| | Before | Believe a lull that is 1.5 times off | Repeat a lull that changed normal | **Repeat, and keep normal within the lull's windows** |
|---|---|---|---|---|
| Seed 2's node replayed: seconds under 20 MiB/s | 40 | 23 | 40 | 32 |
| Seed 3's node replayed: the same | 60 | 57 | 70 | 67 |
| Four receivers on one machine: latency ÷ normal; seconds | 1.30; 99 | 1.30; 99 | 1.29; 105 | 1.29; 103 |
| Latency ÷ normal in the minute after a 10 s spell at 3 times | 1.68 | about 2.2 | 1.43 | 1.46 |

The last was kept. Repeating with the second column's rule did a little better (24; 68; 1.29; 1.41), but spikes can fool it, and
`TestWhatMovesCostNeverBecomesNormal` failed. In the tests' plant, a machine that turns four times slower is back at 30 MiB/s after 42 s, not 65;
and after a spell the pace is 39 MiB/s, not 122, where 29 is right. Large snapshots are left as they were: repeats cost them up to 15%
in a model, and `flood` has no speed to spare.

**A crawl like seed 3's is not cured,** and the replays crawl for only half as long as the real nodes did. One pair of runs on real processes
(3 → 4 nodes, the new one stopped for 14 ms in 30) crawled in both builds and took 63 and 62 s; the machine was too busy to compare latency.
Nodes now export their reason and their limit. Curing it would lower no write's latency, and would *raise* "p99 during", which the quiet wait dilutes.

## The first minute at full size
In seed 3 the median second's write p99 was 30.8 ms in the minute before the join, 32.7 in the first 30 s and 31.2 in the next 28. In seed 4 it
only fell. So neither the first pace, nor cold caches, nor handovers showed, and nothing was changed for them. But **new nodes borrow their normal from
overloaded old ones.** They took 150 MB/s with their own write p99 near 19 ms, against 6 once full, and clients saw 31 ms until the moves stopped and 22
straight after. The budgets were not even in use: about 250 MB/s were allowed. Few nodes were held down, so few took a lull.

**So a node that has moved small snapshots beside writes for 8 s now takes the next lull anyway** (`95a8028`). In the plant, when latency without moves halves, the median pace
over 300 seeds is 62 MiB/s where it was 324, and 60 is right. Lulls take an eighth of the time. At full size nine tenths of the moves then took 99 s, not 56, at a write p99
of 23.3, against 20.2 in the minute before and 22.7 afterwards. Other things changed too, and there was no run side by side.

*Considered and not built:* moving the busiest ranges first, so that relief comes sooner. As it is, load follows replicas exactly. But this workload's heat moves every minute, so
it could show no gain; where heat stays put, it should.
