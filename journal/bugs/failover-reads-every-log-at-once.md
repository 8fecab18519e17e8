# During an upgrade, a failover made the event loop read from every log at once

**How it showed.** A tester of [the comparison with every leader](fork-needs-a-suspect.md) saw two survivors read 200 to 245 MiB for 20 ranges with values of 1 MiB. Nothing stalled, since the files were in memory.
With 120 ranges and values of 500 KB, one node read 44 MiB in 100 ms, and its loop was late by 25 to 50 ms. That grows with the ranges, and with a slower disk.

**Cause.** Until an upgrade is finished, a follower and its new leader each read eight entries on the loop. After a failover, all ranges did so together.

**Fix.** A node asks for those checksums at 32 MiB a second, and counts 64 KiB more for each entry (`sumPace` in `replica/compare.go`). In the same run it then read at most 10 MiB in 100 ms, and its loop was under 7 ms late.
One comparison still reads its eight entries at once. A replica with a suspect is not paced, since it does not follow until it has compared.

**Cost.** Until an upgrade is finished a node compares at most 64 ranges a second, or four with the largest values. A witness follows the other history for so much longer, and entries that are dropped meanwhile are not compared.

**Test.** `TestAFailoverDuringAnUpgradeReadsLogsAtAPace`.

An independent tester ran some 80 kills and pauses during an upgrade, with up to 50 ranges and some values of 200 KB, and found no fault. The test fails without the fix. The pace itself was not measured again.
