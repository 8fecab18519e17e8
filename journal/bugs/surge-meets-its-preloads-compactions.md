# `bench surge` stops at its first step

Status: open.

**How it shows.** `drover-lab bench surge` confines five nodes to one core, a few seconds after its preload, and offers 31,667 requests a second. At `3fdec324` it ended with "the first step was already too much" in both of two runs:
the nodes served all reads, but 3,500 and 4,500 of 6,667 writes a second. Release 0.2.0 serves that step. No answer was wrong. So **the rest of `surge`, with its growth under overload, has no figure for this release.**

**Trials.** Each row is one run on a cloud VM of 32 cores that ran nothing else. The climb began lower, at 18,000, and the run ended at the first peak. "Held" counts writes or reads, whichever fared worse.
The last three rows had another VM. The compactions' share is from 5 s of `perf`, at about the step of 26,000. "Stolen" is the CPU that the host withheld during the whole run.

| | Requests a second held | Compactions' share of the core | Stolen, s |
|---|---|---|---|
| 0.2.0 | 55,000 in full, and 75,000 at most | 6% | 34 |
| This release | **21,500** | 36% | 8 |
| 24 replicas in a shard's turn, as in 0.2.0, not 8 | 21,400 | | 3 |
| Without `cores.Share` | 19,200 | | 9 |
| A round every 500 µs | No result: the host took the cores | | 1,487 |
| The node keeps all its processors | 28,500 | 15% | 18 |
| A compaction rests three times as long as each slice took, while few writes come | 22,000 | 40% | 4 |
| **30 s of light load before the nodes are confined** | **45,600** | | 63 |

The switches are in `d1973a5f`, on the branch `wip-speed-trials2`.

**Cause.** Compactions are still running when the nodes are confined, most likely the preload's, and warming takes another 9% of the core. Nothing makes a compaction give way to writes when CPU is short: it is paced by the bytes that it writes,
and one that only carries references to values writes few for its CPU. Why 0.2.0 has so few left at that moment was not traced, nor why the trial's rests left their share as it was. Even after the wait, this release holds less than 0.2.0.

We first blamed the short rounds and their budget. The rows above clear the budget.

**Why it is not mended.** A wait in the benchmark would hide what a starved node does after a bulk load. The mend is to pace compactions by their CPU, which has to be measured on machines of 4 cores.

**[That pacing](../decisions/compactions-by-keys.md) was not enough.** With it, one run on seven cores of a loaded machine still ended at the first step, with 2,963 writes a second. It was not profiled.

**Test.** `TestNodesOnOneCoreServeJustAfterABulkLoad`, with `-heavy-bugs`, is the beginning of that run. Its one trial, on a saturated machine, was stopped after seven minutes without a result. A smaller test was tried once, with 2 GB held in memory, on four cores of a busy machine, and was not kept.
Its nodes served 29,600 requests a second just after the preload and 18,200 after a rest of 40 s, so it did not show the bug.
