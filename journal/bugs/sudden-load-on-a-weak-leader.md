# A sudden load on a weak leader makes its requests wait for seconds

Status: open.

**How it shows.** At `bfafc6da`, seeds 10 and 29 of 32 failed `TestLoad/growth`, with slowest requests of 2.0 s and 1.4 s against a limit of 1 s. No request failed.

**Cause.** In both, the load begins at once, at half of the cluster's CPU and with a fifth of it on one range. The node that has most to answer has 0.58 of the usual speed, and its queue grows
until its peers find it far behind, 1.9 s later. The planner then moves its leaders. That is long before any node joins. An idle cluster has no measure of its machines' speeds.

**What was tried.** A slow node's hot range goes to its least busy voter, so it no longer meets two weak leaders in a row. A quicker verdict would also fall on nodes that have only paused, and [cascades near the limit](../decisions/link-states.md#the-cascade).
With the slower verdicts that this called for, seeds 7, 22 and 25 of 32 fail, with 1.3 to 1.4 s.

**No verdict of the planner comes soon enough.** At `23036874` those three fail, of 40. Their first slow writes were called 0.1 to 0.8 s after the load began, and waited at the client, for credit.
A queue that stands serves the newest first, and refuses the rest after a second. So relief would have to arrive about 1.1 s after the load, while the first report that shows the trouble comes after 0.9 to 1.4 s.

| A strained node that is grossly late loses its weight | Verdict, after the load began | Slowest request, seeds 7, 22, 25 |
|---|---|---|
| Once that has lasted for 1.5 s, as shipped | 2.4, 2.9, 2.4 s | 1.40, 1.31, 1.34 s |
| At the first report | 0.9, 1.4, 0.9 s | 1.26, 1.31, 1.09 s |

The second mends none, and in seed 7 it also convicts a second node. It was not kept. A mend needs a leader that hands over its busiest range by itself, without the planner.

**The queue's order was part of it.** When [seals](recover-stops-at-a-dropped-split.md) added an entry to each new range, seed 1 was redrawn, and its slowest request went from 0.8 s to 1.5 s.
Its leader was only a little short. But to serve the newest first starves the oldest at any excess, so those were refused although all could have had their turn.
A queue that has refused nothing for 10 s now stays in order for 400 ms, in place of 150.

| It stays in order for | Seed 1: slowest request; p99 | `TestAdmissionHoldsAtEverySeverity` | Seeds that fail, of 30 |
|---|---|---|---|
| 150 ms | 1,509 ms; 332 ms | Passes | 1 |
| 300 ms | 972 ms; 292 ms | Passes | Not run |
| **400 ms** | 726 ms; 309 ms | Passes | 0 |
| 500 ms | 707 ms; 327 ms | Fails: at 1.6 times the capacity it sheds too late, and p99 is 839 ms | 0 |
| A quarter of its own age, from 150 to 500 ms | 1,386 ms; 299 ms | Passes | Not run |

The first and fourth rows are from before the planner's rules changed. The last was meant to tell a mild overload from a steep one. Probably a node that stutters makes a young queue look steep.
In a model at 110% for 4 s, 387 refusals became none. The price is waits of up to 400 ms as an overload begins. A lasting one is as before, which `TestALastingOverloadKeepsWaitsShort` holds. This bug's own test, with a weaker leader, still fails.

**Balancing can prolong it.** In seed 22 the weak node lost four ranges by election before its weight fell, and the planner sent it four leaderships within 0.12 s, the hot one among them. Requests then waited for 0.8 s again.
A node that is strained should be given no leader by one that is not. That is not done, and would not mend these seeds, whose slowest requests come first.

**Test.** `TestASuddenLoadOnAWeakLeaderIsAnsweredPromptly`, which is expected to fail.
