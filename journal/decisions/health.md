# Health is what peers see

**The problem.** Drover was right about a node that is well or dead, and wrong in between. A node counted as live for as long as it sent
reports to the planner, and a range as healthy for as long as its nodes did. These tests were written first, on real processes, and run
against the code of that time. The machine was busy throughout (load averages of 20 to 60 on 32 cores), so read the times as rough.

| Fault | Before | After |
|---|---|---|
| One disk of four stops, in an idle cluster | "healthy" for all 90 s of the test | Named by `status` after 3.9 s; replaced after `dead-after` |
| One node's port is blocked inbound | "healthy" for all 90 s | Named after 4.7 s; replaced |
| A rolling restart with `drover wait`, begun 6 s into either fault | `wait` returned at once, and a range then took no writes for 90 s | `wait` returned 23 and 24 s into the fault (`dead-after` was 20 s); no request failed |
| A leader's appends are lost, and its heartbeats pass | A range took no writes for all 90 s | All ranges took writes again after 4.6 s (a first run, which counts 24 writes to each) |
| Every node's appends are lost | "0 unavailable" for all 90 s | Every range that is written to is unavailable |
| A node is gone, `dead-after` is 20 s, and the planner is killed 5 s after each start | Not dead after 70 s | Dead after 26 s and 3 kills |
| A node is cut off | `/readyz` passed for all 90 s | It failed after 2.5 s, and a Redis `SET` was refused in 0.4 ms |
| A node's disk stops | `/readyz` passed for all 90 s | It failed after 3.9 s; `SET` likewise |

## The measure
A leader keeps a `health.Meter` on what each voter has acknowledged, and one on what it has applied. A meter times one entry. When the voter
reaches it, the newest entry becomes the next target. A voter that misses a target by 3 s is *missing* until it reaches a later one in time.

Two simpler measures were rejected on paper. *Time since the last answer* misses a voter whose appends are lost, since it answers heartbeats,
and one that advances but falls ever further behind. *Bytes behind* needs a threshold that depends on the write rate, and is zero for a dead voter of an idle range.

- **An idle range costs nothing.** A meter with nothing owed has no deadline. One with something owed is looked at when the leader wakes to send
  a heartbeat to that voter anyway. On the hot path there are a few comparisons for each proposal and acknowledgement, which we did not time.
- **An acknowledgement counts only in its node's current [epoch](liveness.md).** So a restart makes every voter on that node owe an answer, also in an idle
  range. That is how a [replica that lost its data](waiting-replicas.md) is found, with no code of its own.
- **Trouble with a whole node is one verdict.** If heartbeats fail, or the node says that its disk is stalled or full, its peers list the node in their
  reports and say nothing of its voters. The planner applies that to the ranges that each peer leads. When the node returns, its voters get
  1 s to catch up before they are reported one by one, and the node's verdict stands for 1.5 s, so there is no gap between the two.
- **A new leader knows nothing,** and says so: its verdicts start as *unproven*, and the planner keeps the earlier ones. Counting an unproven voter as
  missing would flap at every split and handover. Counting it as sound would let `wait` return, and start `dead-after` again, at each change of leader.
- **A stopped disk is invisible until something is written,** so an idle log is synced once a second. That wrote 4 KiB a second on one node.
  These syncs are left out of the position that peers remember, or each would make every peer write to its disk too. They are also left out of the sync
  latency by which a slow node is found, since one sample a second would be noise.

One time of 3 s was enough to stay quiet in ordinary work. Under about 8,000 writes a second, three nodes split into 3,000 ranges and then grew to five with
3,604 moves, while `status` was sampled about ten times a second. No voter was missing and no range unavailable in 206 samples. One sample said that some ranges
were not reported yet, as it would have before. That is one run, of small ranges.

## From voters to nodes
A missing voter is replaced by itself, and says nothing about its node. A node is suspect if its own disk has stalled, or if at least two peers, and most
of its peers, cannot reach it. A peer that reaches nobody is no witness. Without that rule, two nodes with blocked ports would convict the sound
node between them. A dead node used to come back just by asking; now it is refused while it is in trouble.

**`dead-after` across planners.** The choices were a wall-clock time in the system range, which compares two machines' clocks; durations that
peers report, which a rolling restart erases; and durations in the system range. We took the last: two for each affected node, written twice a second
while they run. Time with no planner is lost, which is why 20 s became 26. A voter that a new planner finds missing inherits the oldest absence
on its node, so it can be replaced early, which is harmless. One entry for each voter would be thousands.

## A leader that commits nothing
The rule for stepping down already asked for a live majority. Now a voter also drops out of that majority when it has acknowledged nothing for 2 s,
unless that has a known cause: its disk has stalled, it is being sent a snapshot, or its node has lately acknowledged some range's entries late. In those cases another
leader would do no better. With every disk delayed by 400 ms for 10 s, and then stopped three times for 1 s, three real nodes held no election.

Stepping down was the easy half. The old leader has the longest log, and its followers are still bound to it, so it wins again.

1. It now frees its followers at once, and stands last.
2. The planner would then hand the leaderships back, since the node is a sound follower with too few. So the node *abstains*: a bit in its
   heartbeats makes leaders refuse such transfers, for 10 s, doubling to 80 s.
3. **Our wrong guess** was that the node's abstention could also serve as "stands last". `chaos` lost every node's appends for a while, so that all abstained, and then one
   node's. That node began its wait first, won every election, and left ranges silent for up to 9.4 s. The simulator showed the same. Standing last now belongs to the
   replica (`all_nodes_abstain`). With the same seed, the longest silence of a range with a majority was then 2.2 s.
4. The simulator used to turn selective loss off while it probed availability. With it on, and with lost appends as a new fault, 1 seed of 8,000 failed. A leader with a
   full disk heard no follower. It refused writes and proposed nothing, so nothing was owed. It now makes way when its handover fails (`full_leader_hears_nobody`).

## Readiness
"No peer answers heartbeats" is not enough to call a node cut off. A new node has no peers, and a node whose few peers are down can still route Redis
commands to the rest. So a node that has no live peer, leads nothing and cannot reach the planner asks every member directly, and is cut off only if none answers.

A later check found a node that passed `/readyz` and served nothing: the only node of its cluster, with every replica waiting for a copy after its
manifest was cut short. It had no peers to be cut off from, and its disk was moving. That case now fails too. A node with peers still passes without data, since it can route.

## A node that was never heard again
In one chaos run a node came back from a power cut, delivered one report, and then no other to either of two planners. It went on serving its 13 ranges.
Each time that it was declared dead it registered again at the first try, through the same route that reports take, so its idea of the planner was right. Its
connections were old, which speaks against timeouts and broken connections. That leaves a report that the planner refused, probably the full report that follows the first.

**The cause was not found.** The decoder can refuse only an invalid descriptor, and we found no way for one to arise. The simulator had ignored the decoder's errors; it
now fails on them, and 600 seeds showed none. We changed what would make such a fault last, and what hid it:

- A report that failed went back into the outbox, whatever the reason, so one unreadable item would spoil all later reports. A refused report is now logged with its bytes and dropped,
  and the node reports all its replicas again after the next one has got through. If the item is in the store itself, the node stays live but the status stays stale.
- Go's HTTP server recovers from a handler's panic, and we logged that at the debug level, so the logs could not rule one out in the planner. It is now an error.

## A leader that made way and won again
One seed of 6,000 left a range with a majority unanswered for 5 s. Its leader's appends were lost, one follower could not hear the leader, and the other had a shorter log.
The first follower had therefore asked for pre-votes three times in vain, and was backing off for a second when the leader made way. The old leader's turn, the last, came
before that. It won with the longest log, and wasted another 2 s. A request from a shorter log already brought a replica's [first turn forward](paused-links.md), and now does that for later
pre-votes too. `backed_off_voter_stands_first` fails without this, and the 6,000 seeds pass with it. The old leader can still win if that extra pre-vote is lost as well.

## What is left
- Only leading shows whether a node's appends pass. So a node that stays broken is tried again every 80 s, and each try holds up the ranges that it is given for about 3 s.
  After a fault that made nodes abstain, leaders can stay uneven for up to 80 s.
- In a nearly idle cluster there are no late acknowledgements to go by, so a round trip that jumps past 2 s does cause elections.
- A node with a blocked port is ready, since it can still route Redis commands. Native clients cannot reach it.
- A node that holds nothing has no witnesses. If its heartbeats fail while the planner can call it, it is offered replicas again, and those moves fail.
- At that time slow nodes were still found by what they reported of their own syncs and writes. [Now their peers find them](slow-nodes.md).
