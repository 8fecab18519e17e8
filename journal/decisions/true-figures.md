# The status shows what was counted, and what has arrived

An independent check found three false figures. Each was the planner's own view, which is made for planning, shown as a measurement.

## Requests a second
They were the sum of the ranges' smoothed rates. A rate jumped up from zero but decayed by a third each period, so a burst added up to three times itself, and a sweep of the keys is a burst in every range.

| 900,000 keys written in order over 60 ranges, in 7 to 8 s | 0.2.0 | Now |
|---|---|---|
| The nodes' counters | 900,000 | 900,000 |
| `status`, summed over time | 2,698,201 | 911,525 |
| The dashboard's timeline | 2,702,194 | 900,000 |
| The ranges' rates | 2,712,636 | 903,918 |
| `status`, 25 s after the end | 2,781 a second | 0 |

Two changes did that, and each owns its rows. A node's figure and the timeline come from the latency histograms that nodes already report, which count the same requests as the metrics.
A range's rate follows a step of a factor of four at once, down as well as up, if it is at least 10 a second.
To smooth from zero would also add up, but the planner would see a new hot range at a third of its rate. No smoothing would have every quiet range reported each period. Neither was built.

**Cost.** A node's figure is of one second, and so is noisier. A range whose load comes and goes every few seconds looks so to the planner, and not like its mean; the effect on balancing was not measured.

## Progress and bytes
A learner counted as held from the moment that it was added. With three nodes growing to six at 100 KB a second, 0.2.0 said that 67% had moved and gave each new node 31 MiB, before any copy had ended.
The planner now keeps, beside what each node holds, the part that is arriving. The same run shows no progress and 0 B. The percentage is rounded down.
The count of replicas still includes learners, since a node is not empty while it has one. A voter that waits for a snapshot still counts with its bytes: the planner does not know which those are.

## One node
Its ranges waited for a second node, and were counted as "yet to move". They are not, while there are fewer nodes than replicas. `wait` returns if the member list has fewer than three addresses and each range has a voter on every node.
To go by the live nodes would let it return in a cluster of three that has lost one, or after a recovery with one survivor. `under_replicated` still counts the ranges, since they do lack copies.
