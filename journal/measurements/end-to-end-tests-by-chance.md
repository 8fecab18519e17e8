# Which end-to-end tests fail by chance

The gate runs each job once, so one that fails in a hundred runs fails the gate too often. All end-to-end jobs, the demo and chaos were repeated for 90 minutes on eight cores, with several times the jobs that those would get.
Most runs had a build whose syncs were slowed: by 4 to 16 ms each, or by a stall of 250 ms in every 1.3 s, on all nodes together or on each in turn. That showed more than repetition alone.

Of 2,204 jobs, 13 failed, and none showed a lost write or a wrong answer. Most jobs ran only about eight times, so a failure in fifty may well remain. The tests without a mark count as one job, which ran 19 times.

| Test | Failures | Cause | Change |
|---|---|---|---|
| `TestTheNumberOfRangesFollowsTheLiveData` | 1 of 3, then 0 of 24 | [A size was never reported](../bugs/emptied-range-never-merges.md) | The product. The test also counts its own reads, since listed rates lag by a quarter |
| `TestAFloodOfLookupsSilencesNoRange` | 3 of 3, then 0 of 13 | [Lookups starved the loop](../bugs/lookups-starve-the-loop.md) | The product |
| Any that starts a node | 2 | [A start stood still](../bugs/start-stands-still.md) | The product |
| `TestALeaderThatLosesAnEntryGoesOnAndSendsASnapshot` | 22 of 90 further runs, then 0 of 60 | It damaged the parity, which showed the same text | It passes over the parity |
| `TestABackupIsOneInstant` | 1 of 3, then 0 of 17 | The planner was moving the range that the test moves | Every pause of moves in a setup waits for those under way |
| `TestTwoSlowDisksElectALeaderInTime` | 1 of 33 | The stalls added to its injected delay. Without them it takes up to 4.6 s of its 5 | Its data is in memory, if there is room |
| `TestADiskThatFilledAloneGetsItsSpaceBack` | 1 of 19 | The node freed 89 MiB just after the test had filled its disk | It fills until the node says that it is full |
| `TestDamageThatAGetFindsIsHealed` | 1 of 19 | Probably, a node was handed all its ranges, and so had cached them. One node wins nearly all elections in half of the starts | It damages nodes that won their ranges by election |
| `TestAClusterOfOneServesAfterAReboot` | 1 of 39 | Probably, a later segment stayed beside the old log, and the store retired | It removes segments that the copy lacks |
| `TestAPipelineOfWritesAndReadsOfLongValuesIsNotRefused` | 1 of 16 | 20 commands ran out of their 2.5 s, when the cores were most crowded. Not traced | None |
