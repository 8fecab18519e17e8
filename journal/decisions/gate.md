# A gate of 15 minutes

**The problem.** `.ci/run` took about 40 minutes on 32 cores. Its steps ran one after another, and the 26 tests that wanted the machine to themselves took 9.5 minutes of that.
The work is small: 216 end-to-end tests, each in a process of its own, took 57 minutes in all and used 21 core-minutes. The gate also left out `tools/check`, the kept bugs of chaos and the demo.

## Options
| Design | Numbers | Verdict |
|---|---|---|
| More `-parallel`, on shared cores | Not built | A test's limit of 5 s then depends on which others run beside it, and a failure does not repeat |
| Four fixed lanes | Not built. Estimated at 12 minutes for the longest | Each new test unbalances them, and they fit only one size of machine |
| **A scheduler that hands out cores** | 317 jobs in 15:27 | Kept: `tools/gate` |
| The same, with a tmpfs for each job | Not built | Syncs become free, and the tests of cached pages skip |
| The same, with an ext4 in memory for each job | Built by hand, one sample. A sync of 4 KiB: p50 0.46 ms and p99 1.9 ms, against 0.34 and 0.9 on the shared disk. Bulk writes: 273 MB/s, against 2 GB/s | Dropped |

**A wrong guess:** that the shared disk would be the trouble, and a loop device in memory the cure. The real disk was faster in each measure. With all jobs on it, the slowest of the gate's own syncs,
five a second for the whole run, took 116 ms. Jobs that write 200 to 770 MB/s still take turns (`//gate:disk`), since another machine's disk may be slower.

## The design
- A job has cores that no other has, by `taskset`, and its own loopback, mounts and temporary directory. Go takes `GOMAXPROCS` from those cores.
- The job that begins the longest serial stretch starts first, by the times in `.ci/run.times`. A narrow job never passes a wide one that waits for cores, which would otherwise run last and alone.
- The plan is shell, in `.ci/run`, so that one can read each command. The scheduler knows nothing of tests, except that a `-run` which matches nothing is a failure.
- The race detector has a job for each package. The three slow ones are cut in four by the length of a test's name, so that a test keeps its part and the recorded times stay true.
- Nothing is retried.

## One whole run
On 32 cores, while other work held the load average between 60 and 330: **15:27**, with a warm build cache. Jobs held 442 core-minutes and used 160. Three jobs failed, for two real faults of that
commit: a missing journal entry, and a kept bug that its script had stopped catching. None failed for timing. An idle machine has not been measured.
Eight more jobs were given turns at the disk afterwards, which makes that stretch about ten minutes.

The bound is the cores that jobs hold, not those that they use: 442 / 32 is 13.8 minutes. Most end-to-end tests keep 0.1 to 0.3 of their two cores busy, so one core each would save up to a tenth.
That was not tried, because one false failure costs more. On two cores the jobs run one at a time, which by these times is between two and three hours.

## Do four cores still show the bugs?
The tests that had the machine to themselves have four cores. Some were run on four, against the parent of the commit that added them, on a busy machine:

| Test | Result |
|---|---|
| `TestUnreadLocatesStayWithinMemory` | Fails: a node of 512 MiB reaches 1,778 |
| `TestCostlyPatternsKeepNoClientOut` | Fails: no Redis client is served |
| `TestStrangersCertificatesDoNotStarveACluster` | Fails: nothing is served for 20 s, and its control passes |
| `TestHotRedisPipelinesStarveNoOtherClient` | Fails: 10 of the modest client's 12 writes are refused |
| `TestLargeValuesStayWithinMemory` | Fails: a node reaches 199 MiB, where 160 is the limit |
| `TestAFloodOfLookupsSilencesNoRange` | **Passes,** with writes at most 106 ms apart. Part of its fix may be older than that commit, or it may need other cores. That is not known |

The rest were not tried. A first attempt ran today's tests against the program of `127170b`, and showed nothing, since their client cannot write to it. It did show that
`TestAnOverloadOfLargeValuesCausesNoCollapse` passed with no write served at all. That now fails it.

## What is in the slow tier
The end-to-end tests under the race detector moved to `.ci/slow`: the gate has no room for their estimated 90 core-minutes. **That is a cost.** A data race that only real processes show is found later,
unless the tests of `chaos`, `control`, `resp` or `bench`, whose nodes have the detector, meet it. `.ci/slow` adds all of `tools/check`, the kept bugs of chaos, and the tests that need a flag.
Its 25 minutes are an estimate: the scenarios alone ask for 460 core-minutes. On four cores, the abuses took 4:55, the absurd requests 2:03, the hot moves 1:32 and the long splits 0:11, and all passed.
