# Pipelined RANGEs run together, and are compared afterwards

**Problem.** A connection's reads of a key must not go back in time. So a `RANGE` waited for every earlier one whose span met its own, and all with a `LIMIT` and no end do.
They ran at a 5th to a 15th of the rate of those with separate spans. We took that for a regression, but 0.2.0 had it too.

| Option | Verdict |
|---|---|
| Let scans pass each other | A later one can show an older value. `TestOverlappingRangesRunTogetherAndNeverGoBack` fails |
| Run them together, and repeat one that has read any key that an earlier one has | Not built. Scans of a hot key would take turns as before, and be read twice |
| **Repeat it only if the two disagree** | If they agree, its values stood when the earlier one read them. It finishes after that one, so later writes still wait for both |

Thousands of `RANGE`s a second, for about 10 keys each, on one connection. Three nodes and the client shared two cores. Three runs, in turn:

| Spans | 0.2.0 | `3fdec324` | `ffedd0e2` |
|---|---|---|---|
| Apart | 36, 30, 58 | 56, 34, 26 | 37, 45, 31 |
| No end | 2.2, 3.9, 4.0 | 7.4, 8.9, 6.2 | 46, 48, 39 |
| No end, from uneven keys | 2.6, 4.1, 3.8 | 6.7, 9.5, 5.2 | 44, 54, 29 |
| All the same | 3.6, 4.1, 2.2 | 8.0, 10.4, 7.0 | 50, 54, 25 |

**Costs.** Keys that keep changing are read twice, and take turns. So are those of scans in opposite directions, or behind a reply of over 256 KiB, which is not kept for comparing.
`SCAN`, `KEYS` and `DBSIZE` wait as before.

**Check.** Two runs pipelined 55,020 overlapping `RANGE`s in both directions, while another client made 229,900 increments of their 40 keys. One run lost a node. No value went back.
