# A stall of the machine's disk fails the gate

In one run of the gate at `4129d1b8`, on a machine that ran nothing else, the gate's own bare sync took 2.5 s. In the two runs before, the slowest had taken 0.1 s.
The nodes of two jobs said that their disks had stalled, all at once, and both jobs failed. Neither lost data or had a wrong answer.

| Job | What it found |
|---|---|
| `chaos/reads` | Ranges with a majority were silent for up to 9.7 s |
| `TestHotRedisPipelinesStarveNoOtherClient` | The modest client had 15 of 28 writes refused |

`TestAnOverloadOfLargeValuesCausesNoCollapse` was writing meanwhile. It writes 460 to 620 MB/s, which is more than [such a disk sustains](the-disk-of-grow.md), but had caused no stall in those two runs. So it may be the cause, or the host may.

**Nothing was changed, and it can happen again.** The likely mend is to keep that test's data in memory, and that of every job whose disk is not under test.
That changes the conditions of fault tests, so each must first be seen to fail there without its fix.
