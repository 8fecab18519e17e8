# Back to a gate of 14 minutes

**The problem.** [The gate](gate.md) had grown from 317 jobs to 426, and from 15 minutes to 23. Its bound is the cores that jobs hold, 666 core-minutes, of which they used 36%.
And it failed by chance: half of all runs fail if each job does once in 600. Of twelve such failures in this journal, seven were bugs of the product, four of tests and one of Go. So retrying is no answer.

## The steps
From a study of 0.4.0, which modelled the scheduler over `.ci/run.times`. The model gave 22.1 minutes where 23 were seen. Each line includes those above it.

| Step | Minutes, by the model |
|---|--:|
| The race detector leaves `placement` and the simulator, whose runs have one goroutine. One job of scripts and `sim/shards` keep it, and `.ci/slow` has the rest | 19.2 |
| Two jobs may use the disk at once. Their turns alone took 14 minutes, which would bound the next step | 19.3 |
| Jobs that hold nothing to a real clock get no cores, and run in the scheduler's idle class | 13.4 |
| `go test ./...` has four cores and not eight, still two for a package | 12.1 |

As built, with two spare cores, the check of cost and fewer packages in the idle class, `bash .ci/run -list -cores 32` predicts **13:36**. That is the real scheduler over the recorded times,
with guesses for those that have none: 20 s for an end-to-end test, which is their mean, and 10 minutes for `go test ./...`. On 16 cores it predicts 29:32, and on two 198 minutes.

| Not taken | Why |
|---|---|
| One core for an end-to-end test that mostly waits, or shared cores | Would save up to 75 core-minutes. But a test's cores are part of its workload |
| Fewer seeds | They cost no held cores now |
| Retrying a job that fails | It would have hidden seven bugs |

## The idle class
A process in it loses its core as soon as another wants it. In the study, two that spun did not lengthen a run on their core (0.95 s, against 0.76 to 1.12), where ordinary ones made it 1.87 s.

The test with the least to spare, `TestTwoSlowDisksElectALeaderInTime`, was run twice alone and twice beside four runs of seeds in that class, all on the same four cores.
Its worst case took 4.3 of its 5 s in all four runs. Tests that load their nodes fully were not compared, and share caches and memory bandwidth with the class.

- **Starving.** Its jobs may run on any core, and no other job gets the last two cores until they have all ended. Those that run at once have asked for at most five eighths of the cores,
  so at the very worst each has a tenth of its speed. Their shortest limit is a minute, for a wait that takes milliseconds.
- **Small machines have no such class,** and one turn at the disk. Below 16 cores one job may keep all of them busy for minutes, and spare cores would be too large a share.
- **Memory.** Up to half as many jobs again run at once, so the class also takes 2 GiB of free memory for each core.
- **The disk.** A process that loses its core inside the file system could hold up others' syncs. The jobs of the class work on file systems in memory, but for a few small tests and what `go` builds.
  Each job's line still has the slowest sync that the gate saw meanwhile.

## Finding chance sooner
Two tests that failed the gate had used 4.94 and 4.6 s of their 5 in runs that passed. So `timelimit.Exceeded` notes each use of over 70% of a limit, and the gate lists the greatest for each job and place.
It covers the end-to-end tests' own comparisons, their waits and commands, a cluster's start, chaos's longest silence, `go test`'s timeouts and the gate's own.
It does not cover a context's deadline that a test sets for itself: many are meant to run out, and the time until `cancel` says nothing of the call.

`-repeat N` runs a job N times side by side, and all must pass. Repeating the listed jobs on spare cores was not built, since there are none to spare.

**Measured:** 15:56 on 32 cores, with four of them also busy with other work for most of it. `go test ./...` was the last job to end, after 15:23.
