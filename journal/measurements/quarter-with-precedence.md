# `quarter` with loops that go first

## The question
[With 45 GB](a-quarter-of-full.md), twelve machines are overloaded. **Does the growth hold with 10 GB, now that loops go first and the ports have collections and rights?**

## The answer: once in three runs, when no host took the hot range's leader
All ran on the machines of those trials, with default settings. The load had six parts and not four, since hosts took up to 3 cores of a load machine. The floor ran for 60 s before each, with a linger of 2 ms and a scatter of 2, and no other was tried.

| | `33410645`, with 83,000 reads a second | [`0dc91308`](../../docs/results/quarter-0dc91308.json) | [`82fd1522`](../../docs/results/quarter-82fd1522.json) |
|---|---|---|---|
| The floor's write; read p99, ms | 59; 36 | 46; 31 | 48; 33 |
| Stolen from the mean old node before the join, cores | 0.59 | 0.65 | 0.44 |
| Write p50; p99 before | 21.5; 281 | 27; 309 | 21.5; 104 |
| Write p50; p99 during | 22; 416 | 26.8; 260 | 23.9; **118** |
| Read p50; p99 during | 6.9; 48 | 9.3; 184 | 9.3; 97 |
| The hot range's p99 during | 10,000 | 10,000 | 108 |
| The load's own lag at p99 | 5 | 117 | 46 |
| Failed; refused | 1,145,564; 12.9 million | 542,060; 7.5 million | **0; 0** |
| Until even, s; called slow | 91; 6 | 72; 4 | 58; 2 |

No answer was wrong. The first had too few reads by a slip in a script, and so had its floor. A fourth, of `90f975f2` with the same slip, was stopped during its floor.

The failures of the first two began on the hot range, and came while it [stayed on a node that had half of its cores](../bugs/a-hot-range-stays-on-a-weak-node.md). The third build mends that, but **its clean run does not show the mend:** the range went to the same machine, whose host now took nothing.

The ratio of 2.5 to the floor is no gain over the 7.4 [of an earlier draw](quarter-with-fewer-rules.md) either. That floor had 19 ms, and its writes 143.
