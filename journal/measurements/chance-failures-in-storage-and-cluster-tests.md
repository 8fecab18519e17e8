# Tests of storage, the cluster and the benchmarks that could fail by chance

A gate failed by three tests that usually pass. So the tests of `disk`, `kv`, `cluster` and `testing` that use a real clock, goroutines or unseeded randomness were read, and then stressed.

**The stress.** About ten test processes shared four cores, with `GOMAXPROCS` of 1, 2 or 8. Seven in ten were also stopped at random, for 50 to 500 ms and at times for 2 s.

## What failed
| Test | Cause | Mend | Failed before | After |
|---|---|---|---|---|
| `TestANewLeadersRowsDisplaceThoseOfAFormerOne` | Product. The committer's timer sealed an empty layer, whose commit made a page's rows come too late for the cache | No empty layer is sealed | 5 of 6 on one processor, 0 of 8 on more | 0 of 8 on one |
| `TestTheScrubRenewsOldTablesAndChangesNoKey` | Product. An old table outlived the compaction that was to rewrite it. Probably the deletion went beneath it and was dropped, so that it was only moved | A table that is still there is compacted once more | 9 of 153 | 0 of 240 |
| `TestScansFromMemorySeeOneMoment` | Test. On one processor a commit overtook nearly every scan, so it never had its 1,000 from memory | After 3,000 writes, the writer waits for one | 1 ran out of 15 minutes | 0 of 6, under 1 s each |
| `TestWhatIsReadOutlastsWhatIsNot` | Test. Each process seeds the hash anew, and the cache may lose a row by chance | Keys go round the buckets | 1 of 300 processes | 0 of 1,145 |
| `cluster/control` under the race detector | Test. Its clusters ran at once, and starved each other | They take turns | 2 of 3 runs of the package | 0 of about 25 single tests |
| `testing/bench` under the race detector | The same, with the peak's load beside Redis commands that have 2.5 s | They take turns | 5 of 5 runs of the package | 0 of about 11 single tests |

The last two were stressed less afterwards, beside two or three other processes and not nine, so their figures do not compare. Under the race detector they take about 150 s and 70 s on four cores, where the gate had recorded 24 s and 47 s on eight.

## Found by reading, and never seen to fail
- Five tests of joins, reports and splits, and three of the operator's client, had 1 to 2 s of real time, or a port that they had released. They run over pipes on the clock of `synctest`.
- A step of `bench peak` in which nothing was answered ended the run. It goes on for up to 10 s. Its driver's tests use `synctest` too.
- The failing disk gave a read one second to finish. It counts naps. A hook in `TestAPowerCutDuringAStartIsNotDamage` lacked a lock.
- `TestRowsThatChangeSizeTradePlaces` filled its fullest stripe to between 93.5% and 98.5%, and fails at 100%. With keys that go round, and 3% more of them, it is 96.3% each time.

## What did not fail
- The tests of the engine, its scrub and salvage: about 140,000 runs, and 16,000 under the race detector. Nearly all of those were of quick tests. The twenty slowest ran only 2 to 15 times, so a rate of 1 in 50 there would not have shown.
- All twelve shapes of failed I/O, once. The small packages, 953 times in all.
- **The simulator repeats.** 27 sets of seeds gave the same digests with one processor and with eight. Each set prints its digest.
- **But not `TestShardsSideBySide`,** whose goroutines decide the order of messages. Each gate thus draws 192 new runs, and could meet [a rare silence](../bugs/rare-silences.md). None of 3,840 failed, without the race detector.
  To run its loops in a fixed order would hide the races that it is there to find, and to excuse a silence would hide a lost wake-up. So it stays.

`-count` repeats a test within one process, and so with one seed of the hash. That hid the row cache's failure until each run had a process of its own.

## A drain to a disk at its limit
The script `drain_to_a_disk_at_its_limit_ends` fails in draws 11 and 19 of 30. The gate plays only draw 1.
In draw 11 the learner acknowledges 66 entries, or 4 MiB, for every two syncs of about 0.4 s. That is 82 a second, of 100 that are written. So it does lose ground, and its laps grow from 0.7 s to 3.8 s.
It is promoted once two laps in a row are under 1.5 times the one before, which is luck. Otherwise the drain has to be abandoned, after 30 s, and to come back, as in `drain_to_a_slow_disk_ends`.
A mend would let more be in flight to a slow learner. That costs memory, and was not built.
