# Feedback for small moves

**The problem.** `grow` took 64 to 74 s until even, and the target is 40. A receiver began at most 38 small snapshots a second, and 4 more for each core. The planner's 48 moves
for each receiver were mostly queued behind that constant. A trial with data in memory had shown room:

| Pace | Moves a second | Write p99, ms | CPU for a request, µs |
|---|---|---|---|
| Nearly none | 0 to 17 | 2, 4, 11 | 81 to 111 |
| The constant | 73 | 4, 4, 4 | 93 to 112 |
| Three times that | 238 | 5, 5, 6 | 123 to 133 |

## The design
A receiver begins at 38. For six windows it notes the *delay*: the lateness of the worst voter of the ranges that arrive, plus its own log's syncs, each counted for as long as it took.
Then each window multiplies the pace by the fourth root of the allowed delay over the present one. The allowed delay is a quarter or 1.5 ms over the noted one, and at most 100 ms.
A pace that is not used does not rise. One that falls back to 38 notes the delay anew, so a cause other than the moves holds them back for a few seconds only.

[An earlier pace](learned-pace.md) also learned a baseline, and noise made it crawl. This one learns only what lies above the constant.

**What went:** the snapshots for each core; the division of the pace by a late voter, with its patience; the rule for a disk that stalls; and the limit that named busy nodes.
Lateness now never takes a growth below the steady pace. Streams stop yielding their core while their own loops lag by about 20 ms. Cores count in full up to a lag of 6 ms, where it was 2,
since a busy node may gather its work for that long.

## Runs
Three nodes grew to five on six cores, with 2,200 ranges of 0.6 MB, 6,000 writes and 22,000 reads a second. Each row is one run, on a machine whose other cores and disk were busy.

| Data | Pace | Until even, s | Write p99 before; during, ms | The median second's, before; during |
|---|---|---|---|---|
| In memory | The constant | 39.5 | 7.1; 9.7 | 4.8; 7.3 |
| In memory | Feedback, with any delay up to 8 ms allowed | 15.9 | 4.0; 16.3 | 3.2; 14.7 |
| On disk | The constant | 42.5 | 11.5; 72.2 | 8.0; 20.9 |
| On disk | Feedback, with any delay up to 8 ms allowed | 27.5 | 90.6; 76.3 | 23.4; 42.2 |
| On disk | **Feedback as it is** | 30.1 | 8.3; 29.7 | 7.8; 20.2 |

## Wrong guesses
- *A delay of up to 8 ms is harmless.* It was meant to leave room for nodes that gather their work. But write p99 was about twice the lateness throughout, so it rose from 3 ms to 15.
  The noted delay holds the gathering anyway.
- *The square root will do.* Lateness shows three windows late, and in the tests' model the pace then swung down to 38, and noted a delay that its own haste had caused.
- *The next limits are near.* With the generous rule a receiver took about 135 moves a second, with the docket of 48 and 8 streams, and 80 to 90% of the bytes that its two cores allow.
  Half a share took longer than the 6 s for which a join holds nodes to that, and leaders were even with the last move. So all four stay as they were.

## Is haste why `grow` has a long tail?
It takes [the shared disk](../measurements/the-disk-of-grow.md) past its limit, and write p99 is the main job's number. So `c1211dc6` ran `grow --short --hold 20s --before 20s` in turns with the commit "Try small moves without haste", on a VM of 32 cores that ran nothing else.

| | With haste | Without |
|---|---|---|
| Write p99 before, ms | 5.8, 26, 5.4 | 5.2, 10, 5.9 |
| **Write p99 during,** ms | 20, 297, 35 | 47, 49, 37 |
| The median second's, during | 13.2, 11.5, 10.8 | 6.6, 6.5, 6.4 |
| Until even, s | 41, 33, 40 | 99, 95, 93 |
| Slow seconds with a busy disk; with a slow disk that nobody was writing much to | 14, 1, 14; 6, 10, 4 | 32, 16, 21; 6, 6, 11 |

*Wrong guess:* that the p99 would fall to about 12. The usual second does get better, but a growth that lasts 95 s has more seconds with a busy disk, and those set the p99. We think that it then meets the old nodes' first compactions, which was not traced. Haste stays.
