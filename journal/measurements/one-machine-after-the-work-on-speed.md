# The work on speed, on one machine

**Did it cost a lone caller anything, through either port, or a growth whose data is all in memory?** `c0f38f00` and `55ec903b` ran in turns, three times each, on a VM of 32 cores that ran nothing else.

## A lone caller loses nothing
The native figures are of `drover-lab bench peak --callers 1 --for 4s`. For Redis, a script sent `SET` and then `GET` of 1,000 bytes to `drover up` for 3 s each, and checked every reply. Both builds got faster from run to run.

| Median, ms, in each run | Before | After |
|---|---|---|
| A native write | 0.86, 0.79, 0.76 | 0.85, 0.82, 0.75 |
| A native read | 0.21, 0.19, 0.18 | 0.19, 0.19, 0.18 |
| `SET` | 0.96, 0.78, 0.75 | 0.95, 0.76, 0.72 |
| `GET` | 0.42, 0.30, 0.31 | 0.37, 0.31, 0.28 |

## `grow` takes up to a tenth less CPU
This is `drover-lab bench grow --short --hold 10s --before 20s`. No run that ended failed a request or had a wrong answer, and each missed some limit of its own.

| | Before | After |
|---|---|---|
| CPU for a request, µs | None, 34.6, 34.4 | 32.4, 30.8, 39.3 |
| Write p99 before the join, ms | None, 4.9, 4.9 | 5.2, 5.0, 81 |
| Write p99 during the moves, ms | None, 9.2, 10.0 | 11.8, 8.1, 293 |
| Until even, s | None, 28, 27 | 35, 23, 41 |
| Seconds that the VM's cores waited for the host | 90, 1, 1 | 5, 1, 326 |

The host spoiled one run of each. The old build's was cut off after 220 s, and in the new build's the load generator was 274 ms late. Two sound runs of each show no change in p99 or in the time until even.

## The figures of 0.5.0, which these replace in the manual
0.4.0 and a build of 0.5.0 ran `drover-lab bench grow --short --hold 20s --before 20s` in turns on a VM of 32 cores, with their default settings. No request failed.

| During the moves | 0.4.0 | 0.5.0 |
|---|---|---|
| Write p99, ms | 89, 43, 631 | **43, 165, 72** |
| The median second's write p99, ms | 44, 25, 23 | 11, 22, 12 |
| Write p50, ms | 17.5, 10.9, 10.7 | 4.8, 10.0, 5.5 |
| Read p50, ms | 14.6, 9.4, 9.0 | 1.2, 1.8, 1.2 |
| CPU for a request before the join, µs | 63, 60, 59 | **34, 36, 36** |
| Until even, s | 95, 81, 82 | 37, **50, 41** |

All ten nodes share one disk, and the seconds in which it stalls set the p99. So these runs do not show that the p99 is lower.
