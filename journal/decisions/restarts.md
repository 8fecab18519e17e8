# Restarts that are not felt

**The problem.** A graceful restart stalled some ranges for over 250 ms, for a reason that nobody had found, and broke Redis commands in flight.
What it did to write p99 afterwards was not measured. `bench failover` now compares the minute after the restart with the minute before all faults.

**Method.** All figures are from cloud VMs of 8 cores, each running the six nodes and the load by itself:

    drover bench failover --short --scale 0.4 -- --memory 1640MiB

To find causes, we ran only the graceful restart, with every phase of every handover and every round of over 12 ms traced. Those runs kept no JSON.

## Why handovers waited out their 250 ms
In the first traced run 16 handovers did, which is the planner's window for one node. A node that has handed over its leaders has too few, so the planner sent it some.
It ignored the call to campaign, as a stopping node must, and those ranges held their writes until the deadline. The stall was 268 and 281 ms in two runs.

Beats now say that a node is stopping, and no leader picks it (`stopping_node_gets_no_leader`). We could have had it accept and hand over again, but two nodes that stop together
would then pass leaders to and fro. A handover that is within a round trip of its last step when the signal comes can still wait out the 250 ms.

Reading that code showed a second fault. The node gave up when its count of leaders had not fallen for a second, but the count stopped at 256. A node with thousands of leaders
could exit with many left. It now counts them all, and has one limit of 10 s.

## The worst seconds came before any leader returned
We expected cold leaders to be the cost of a restart. But write p99 was at its worst in the two or three seconds after the node came up, when it led nothing.

| Reads of the log for a follower that is behind | Node away for | Write p99 in the worst second, ms |
|---|---|---|
| All at once, in the pool that conditional writes use | 10 s | 100 |
| In a pool of their own, of two workers (`8e48cbc`) | 10 s | 61; 96 |
| The same | 20 s | 165 |
| **Two at a time for each peer, and only while its connection keeps up** | 20 s | 29; 38; later 19; 37 |

*The wrong guess* was that conditional writes waited behind those reads. The trace showed the leaders' loops instead, in rounds of 30 to 100 ms. Raft limits what one range has in flight,
and 350 ranges of a node used their limits at once. A round took in a hundred finished reads, and copied them into a send buffer that it had to keep enlarging. What is left is probably the
returning node's own work, on cores and a disk that the other five share here.

## One rule for giving a node leaders
A leader that is in no hurry asks its successor to cache the range, goes on serving, and hands over when that is done or a second has passed. Storage caches one range at a time, on a quarter
of a core, and the planner has 16 transfers in flight at a node. So the node's own speed sets the pace, about 35 leaders a second here, whether it has restarted, joined or been slow.
A ramp in the planner would have needed a rate, which fits only one machine and one size of range, and would have warmed nothing. We did not build it.

Both VMs ran both ways, in opposite orders, with 30 s before and after:

| The successor warms its cache | Write p99 after ÷ before | Stopping, s | Even again, s |
|---|---|---|---|
| After it leads, from its first miss | 1.78; 3.65 | 0.6 | 8 |
| **Before it leads** | 1.21; 1.85 | 2.4 | 23 |

The second VM was noisy in both of its runs, so this is weak evidence, though all of one sign. The data was in the page cache. A miss that reached the disk would cost more.

A leader is in a hurry if its node is slow or full, or has spent half of its time for stopping, or if its range is joint. A replica that came by snapshot was cached as it arrived, and now counts as warm.
Before, its first large value, which is never cached, made a new leader read the whole range again. We did not measure what that does for a growth.

Against flapping, the planner keeps leaders from a node for 2 s after a silence and 8 s after it was slow, and doubles that at each relapse, up to 32 s.

## The Redis port
A stopping node dropped the commands that it had read but not begun. It now carries them out (`TestShutdownAnswersAllThatItHasRead`), so a command without a reply was never read,
and was not applied (`TestARollingRestartLeavesNoRedisCommandInDoubt`). The protocol has no way to ask a client to go elsewhere, so a busy connection still breaks once.
The native port needs less. The node waits for its open calls, and one that arrives as the connection closes is retried elsewhere under the same ID.

## The result
Every full run is here, and its JSON is in journal/measurements/results, except for the first. No request failed in any.

| Build | Restart: stall, ms | p99 after ÷ before | Until all answer, s: kill; pause; kill of the hot leader; cut | The same, idle |
|---|---|---|---|---|
| The limit | 250 | 1.5 | 2 | 2 |
| Before | **281** | 1.10, with the node away for 10 s | 1.46; 1.57; 1.42; 1.44 | 1.16 to 1.30 |
| `c48ec60` | 81 | 1.28 | 1.38; 1.24; 1.33; 1.38 | 1.14 to 1.35 |
| `c48ec60` | 63 | **1.78** | 1.53; 1.26; 1.32; 1.42 | 1.15 to 1.28 |
| `c4c48c7` | 43 | 0.89 | 1.32; 1.37; 1.30; 1.26 | 1.20 to 1.29 |
| `c4c48c7` | 71 | 0.88 | 1.48; 1.23; 1.30; 1.49 | 1.14 to 1.27 |
| `c4c48c7` | 70 | 1.02 | 1.38; 1.30; 1.37; 1.38 | 1.15 to 1.28 |

The ratio is noisy: p99 before was between 6.9 and 18.7 ms, and a high one flatters it. Nothing in how a node restarts changed between the last two builds.
One run at full scale, on 17 cores of a busy shared machine, reached its time limit of nine minutes before it had reported, so there is no figure at that scale.

## What is left
- A row cache that has once been full warms nothing, so the rule then only checks that the successor has caught up. It helps a node that has restarted or joined, and a roomy one.
- A second is too short for a large range, or for 256 handovers at once. Those successors finish warming as leaders.
- A returning node catches up at full speed, and its peers call it slow for about 4 s. It leads nothing then, but its leaders come 8 s later, and the log says so.
