# What the fixes cost

`drover-lab bench grow --short --report-only` ran three times at `127170b`, before the fixes, and three times at `8c3a1d7`, in turn. The machine had 32 cores and ran nothing else, but it was a guest of a shared host.
Each run grows 6 nodes to 10 under 50,000 writes and 187,500 reads a second. None had a failed request, a refusal or a wrong answer, and each made 10,500 moves. The figures are in the order of the runs.

| | `127170b` | `8c3a1d7` |
|---|---|---|
| Seconds until even | 89.9, 89.7, 89.6 | 92.3, 89.5, 89.6 |
| Write p50 before the growth, ms | 5.2, 3.9, 4.0 | 5.1, 4.8, 4.5 |
| Write p99 before the growth, ms | 45.6, 7.6, 7.6 | 10.9, 9.6, 9.2 |
| Write p50 during it, ms | 5.4, 4.3, 4.0 | 5.9, 5.9, 5.5 |
| Write p99 during it, ms | 18.7, 9.2, 8.5 | 39.4, 14.9, 18.0 |
| Read p99 during it, ms | 8.8, 4.3, 3.9 | 12.0, 4.4, 4.1 |
| Longest stall during it, ms | 233, 58, 33 | 145, 48, 103 |
| CPU for a request, µs | 40.2, 32.5, 33.3 | 33.7, 32.3, 31.2 |
| Seconds for which the host withheld a core, in all | 239, 8, 4 | 114, 78, 6 |

**The write p99 during a growth has about doubled,** from a median of 9.2 ms to 18.0. The host disturbed three of the runs, so the last pair is the fairest, and it shows the same. Writes at rest are a tenth to a fifth slower.
The time until even, reads and CPU have not changed by more than the runs differ.

The cause was not isolated. The log now [syncs its mark](../bugs/last-batch-rots.md), and writes a page of parity with it, which is the likeliest.

## With stamps
The same comparison was repeated at `5e5ccad`, which has [stamps](../decisions/stamps.md), on a host that withheld far less. No request failed. Fixes after `5e5ccad` are not in these runs.

| | `127170b` | `5e5ccad` |
|---|---|---|
| Seconds until even | 91, 90, 91 | 90, 90, 91 |
| Write p50 before the growth, ms | 4.1, 4.4, 4.1 | 4.8, 4.6, 4.5 |
| Write p99 before the growth, ms | 8.3, 8.6, 7.7 | 9.9, 9.5, 9.2 |
| Write p50 during it, ms | 4.6, 4.3, 4.4 | 5.8, 5.8, 5.7 |
| Write p99 during it, ms | 11.2, 9.9, 9.3 | 13.6, 14.0, 12.8 |
| Read p99 during it, ms | 5.6, 4.1, 4.2 | 4.4, 4.3, 4.3 |
| Longest stall during it, ms | 221, 31, 55 | 39, 44, 33 |
| Seconds for which the host withheld a core, in all | 28, 22, 9 | 10, 5, 5 |

**During a growth, writes take about a third longer:** the median p50 went from 4.4 ms to 5.8, and the median p99 from 9.9 to 13.6. At rest they take a tenth longer. These figures are no worse than those of `8c3a1d7`, so this load shows no cost of stamps.
