# One state for each link

## The problem
A node measured each peer in six ways, and had eight reactions. Package `liveness` had over twenty predicates, and each caller mixed its own. Each had been added for one bug, and several only undid another:
a pardon undid shunning, and a limit on small packets undid their cost. On busy machines [the verdicts cascaded](../measurements/quarter.md).

## The design
- **One measure.** `health.Link` holds the counts of messages that heartbeats carry, and the round trips of probes. The planner's lateness and the ledger's distance are read from it too.
- **One state,** as of the peer's last heartbeat: `Up`, `Behind`, `Stuck` or `Down`. One table says what each may do. A queue counts only if it *stands*: every probe has waited for over 100 ms, through three heartbeats.
  So neither a pause nor a noisy host is a backlog, and no score is needed to tell.
- **One reaction.** A backlog ends one epoch of support. The next epoch is only for terms that the peer wins afterwards. Nothing lasting is denied, so nothing has to be pardoned.
- **One rule for packets.** A new connection keeps to small ones until a large probe has passed on another. A jam ends in a new connection, so both ends find out at once, also after restarts.
- **Probes follow traffic.** A link gets one for every two messages at most, and a node sends four in 7 ms, however many peers it has. A link without traffic gets a seventh as many.

Whose fault it is stays a comparison. A node blames a peer only if that queue is eight times those of the links that carry most of its other ranges, its own commits are prompt, and most peers do not accuse it.

## What went
At `a50fd0d7`, 1,106 lines of product code went and 869 came. A review had hoped to lose 900.

| | Gone |
|---|---|
| Mechanisms | Pardons, and the messages by which replicas agreed on one. Rounds of trials, with their own majority. The score, and `Recovering`. Percentiles of each window, and their weighted median. Sparse probes, and the rule for few peers. News of timeouts, to the store and in handshakes. Small packets that depended on abstaining, on another peer's trouble, or on a connection's age and bytes. [Dropped appends](followers-grant-credit.md) |
| Named durations: twelve went, and one came | `pardonAfter`, `trialWithin`, `trialGap`, `jamLasts`, `waryFor`, `muteAfter`, `sparseGap`, `shortQueue`, `promptWithin`, `behindAfter`, `latenessWindow` and `Backlog`; `backlog` came |

**What stayed.** Deposing is what is left of shunning: no other way frees the followers of a leader that cannot be heard. The large probe has the trial's bytes, so release 0.2.0 answers it, and nothing had to be kept for an upgrade.
A leader still times each voter, since a fault may hit one range, and abstains when ignored. `Live` and `Late` are facts about the lease. `liveness` has 26 methods that answer yes or no, where it had 28.

## What was tried, and wrong guesses
| Guess | What showed it wrong | Now |
|---|---|---|
| A stuck link excuses no silence: a fourth right in the table | `end_of_overload_deposes_no_leader` failed 3 draws of 8. The simulator's full queues starve one direction for seconds | Only a count that stands still toward the follower ends the excuse |
| The first heartbeat that meets a queue may always renew | A new leader came 200 ms later than before | Only the first after a pause does |
| 400 ms is a backlog | On 4-core machines near their limit, any node is 200 to 800 ms behind for a second or two. The old rule deposed about eight in one growth, and made cold heirs | A second, or half of that if under an eighth of the work gets through |
| A second alone will do | A node that was stopped for 99% of the time was worse than a dead one: 1.58 s against 1.09 | The second half of that rule |
| A node that keeps up on small packets is healthy | `net-large-packets` of `tools/check`. Such a node can take no snapshot | Its voters count as missing: "large packets lost" |
| A leader need not ask again before the link's worst delay is over | Its excuse ended with the overload, and three scripts had elections | It asks at least once a second |

## What it costs, and what was seen
Each pair of nodes keeps its two connections for bulk from the start, and sends 16 KiB each way for every new connection. A node of 0.2.0 is not told of a timeout, so during an upgrade it may need one of its own.

| `tools/check`: the longest gap between writes, s | Before, one run | After, two runs |
|---|---|---|
| A node loses its large packets, and another is killed 8 s later | 1.5 | 1.5, 1.5 |
| Both at once | 4.1 | 3.2, 4.4 |
| The kill comes 4 s before | 4.2 | 4.6, 4.3 |

Its scenarios `net-one-way` and `net-deaf-successor` passed. One run of `bench failover` at 0.3 of its size met every limit: all ranges answered within 1.32 s of each fault.
`bench starve` at 0.15 of its size, on four shared cores, had longest stalls of 713 ms at a stop of 90%, 191 at 75%, and 692 with lost packets.
Its p99 was back after 4, **6** and **7** s, where the limit is 5. Those cores had other work. 2,500 seeds passed with the first form.

## The cascade
`TestVerdictsDoNotCascadeInASaturatedGrowth` has six unequal nodes at 80% of their CPU. Three idle ones join, and a new leader's reads cost more for 5 s. The cascade there does not run through backlogs, as we expected, but through
the planner's rule for gross lateness: admission control holds a saturated node's queue near 100 ms. So all causes of [a lower weight](weights.md) share one budget.

| Four draws | Nodes that lost all their weight | p99, ms | Refused attempts |
|---|---|---|---|
| Without the budget | 3, 2, 2, **6** | 355, 591, 612, **2,234** | 104, 574, 485, **3,455** |
| With it | 1, 2, 0, 0 | 380, 498, 638, 499 | 350, 586, 651, 543 |

So the budget ends the worst case, and gains nothing in the others. Two other scenes showed no clear difference: each node at half speed for a second in turn, and two nodes slowed for 4 s.
With a fifth of that load on one range, two seeds of twelve still failed requests under an earlier form of the budget. In the one that we traced, the planner moved, the new one knew no weights, and the weakest node got the hot range back.

## What is left
- A new planner forgets the weights.
- A saturated cluster still has up to two elections in that scene, mostly from transfers that take too long.
- [A sudden load on a weak leader](../bugs/sudden-load-on-a-weak-leader.md) makes no standing queue, so it waits for the planner.
