# Weights in place of verdicts

[One rule](sitting-still.md) has since replaced the steps, the aftermath and the doublings below.

**The problem.** In a growth from 12 to 20 cloud machines of 4 cores, with no fault, a node was called slow 75 times, and three were excused at the end. [The verdict](slow-nodes.md) was relative, all or nothing,
and each node acted on it alone. Shedding loaded the peers and cooled their caches, which made the next verdict. Meanwhile the hot range's leader served 31,000 writes a second to its peers' 9,000, and led as many ranges.

## First the simulator
No seed noticed when shunning was switched off, since work cost nothing. `TestLoad` charges CPU for leaders, followers and both ends of a snapshot, with one request standing for 128, and sends at a fixed rate through the shipped admission control.
Machines differ by two times, lose up to 17% of their time, and pause. With the old rules:

| Scene | Result |
|---|---|
| A growth | 2 seeds of 12 called a node slow four times in 25 s |
| A surge | 5 of 12 ended writes as unknown |
| A starved node | All 16 passed, and 2 failed with shunning off |

Its clients are still a stand-in for the router, which needs goroutines and sockets.

## The design
Nodes only measure. Each reports, for each peer, the median of five windows' longest delays. One pure function at the planner makes weights of that. [The rules](../../docs/internals/rules.md#slow-nodes) are in the manual.

| Choice | The other way | Why not |
|---|---|---|
| Peers' delays | The node's own lag | It cannot see a link that loses packets |
| An outlier must be later than every peer | Later than the median, as before | Uneven machines are a continuum, and its end is often twice its middle |
| An outlier falls to 0 at once | A quarter every 5 s | A node that is stopped for 25% would be relieved in 15 s, and the limit is 5 |
| A quarter back every 4 s, slower after a relapse | A tenth every 30 s | One false verdict would excuse a node for five minutes |
| No room means busy *and* late | Busy alone | A loop that batches is busy long before it is full. That was [a bug](../bugs/slow-node-among-busy-ones.md) |
| A node is compared with its peers | With all nodes | Only they can take its leaders, and the work stays linear |
| A hot range comes off its leader's share of leaders | More swaps | A swap keeps the count, so it can shed only the difference between two ordinary ranges |
| Only a range as busy as 100 others counts | Any with 30% of a share | In the planner's model, clusters of 200 or 300 unlike ranges then never came to rest |
| That goes by requests | By the loops' busy share | That would also follow processors' speeds, and "even" asks for requests within 20% of the mean |

Heirs with cold caches were the next to fall on those machines, so a mildly late node's successors first cache the range. A transfer from a grossly late one is an *eviction*. It does not wait for the successor's cache, and if it fails the leader makes way, as an accused leader's did.

Without the verdict on slow disks, `mute_node_succeeds_a_clogged_leader` failed in 4 draws of 30: an incoming voter stood while a candidate still waited for its sync. It now waits one turn more, and none of 30 fails.

While a node's loops lag by 25 ms, its splits wait up to a second, and its campaigns are four times as far apart. One that is busy and late has a quarter as many transfers at a time. What each of these gains was not measured.

Only a node that is grossly late or backlogged is spared replicas. In a second growth on cloud machines, still with verdicts, 3,000 moves followed the least 21,000, in bursts. The likely cause is the rule for ranges with two slow nodes.

## What went
The node's paced shedding, its urgency and its choice of heirs; the leader's `Accused`; the observers' mild verdict, with its relief time, its own CPU and its comparison of syncs; the coordinator's two judges; and the planner's wait for a node that was slow.
That is 11 functions and 6 named durations. The new code has 11 named durations, and more lines than it replaces.

## On real processes
`bench starve` at a tenth of its rates, with 2,000 ranges, six nodes on three cores of a busy machine, and faults of 14 s. One run, in which no request failed, and no node but the victim was called slow:

| Fault | Longest stall, ms | Until p99 was back, s |
|---|---|---|
| Stopped for 50% | 155 | 0 |
| Stopped for 90% | 795 | 4 |
| 5% of packets lost | 766 | 5, which is the limit |

At the full rates on 32 busy cores, a node that was stopped for 25% lost its weight within about 3 s, with a delay of 9.1 ms to its peers' 3.4.
In a small growth, the node that sent all the first ranges lost its weight for 21 s before any load had begun. So lateness counts only while clients write.

**Costs.** Mild slowness needs a planner, and a finished upgrade. A new planner starts with whole weights, and takes about 2 s to find a slow node again.
A cluster counts as even while a node is getting its weight back, and names that node.

## Islands and noise
[A run on 20 machines](../measurements/quarter.md) never stayed even, and called a node slow every minute or so.

| Cause | Change | In a model, before; after |
|---|---|---|
| One range in common made old and new nodes one group, whose shares of a hot leader's relief could not be reached | Nodes are linked only by over 1% of their replicas. An heir may keep up to 12% more than a plain share. A node that was slow is whole again at a plain share, if no more can reach it | Never even, and a well node stayed `slow`; even |
| Hosts delay one node after another for a few seconds: 15 ms against 5.6. Each lost all its leaders, and had its weight back after the least possible 20 s | The minute in which no other mild outlier falls doubles with each different node | 7 falls in seven minutes; at most 3 |

Asking a mild outlier for longer evidence would also have ended the second, but the first node that is really slow would then wait for it too. Keeping old and new nodes linked would spread relief further, at the cost of peers. Neither was built.
