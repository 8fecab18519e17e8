# A few programs that poll `status` keep a large cluster's planner from its reports

**Found by** the preload of [`full`](../measurements/where-the-time-goes.md), on 48 machines. No release has it, except after a recovery: it came with [the listing of keys without a range](damaged-only-copy-is-listed-wrongly.md).

**How it showed.** After 70,000 ranges were cut, the planner knew 61,758 of them, and learned about 20 a second. It called nodes suspect 2,467 times in under six minutes, and `status` said that keys had no usable copy. The other nodes were idle.

**Cause.** While the known ranges left a gap, each `status` went through all of them and sorted them, under the planner's lock. That was 80% of the planner's CPU, which was a whole core.
Fifteen load machines polled, so the reports that would have closed the gap waited behind them. Once the polling stopped, the cluster was healthy at the next look, 4 s later.
The planner had a sum of hashes that told cheaply whether there was a gap, but not where. Smaller runs have fewer ranges and at most four programs that poll.

**Options.**

| | A `status` costs | |
|---|---|---|
| Remember the gaps for a second | All ranges, once a second | Not built: a million ranges would still fill that second, and answers would be old |
| Count starts less ends at each key, and keep only the keys where they differ | The ranges that do not fit together | **Chosen.** It replaces the sum of hashes |

**Test.** `TestAGapDoesNotMakeStatusLookAtEveryRange`. Before, a `status` allocated 15,632 bytes with 10 ranges and 1,240,232 with 5,000. The fix has not run on many machines.
