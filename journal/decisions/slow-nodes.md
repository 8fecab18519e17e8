# A slow node stops mattering

**The problem.** At `054a3ef`, eight starved nodes of 80 failed 560,448 requests and silenced a range for 38 s. Mild slowness cost too: on cloud VMs, a few nodes whose
hosts took part of their CPU had most of the slow writes. A node reported its own syncs and writes once a second. The planner compared those reports, and sent
orders to the very node that was too slow to follow them. And when a disk that all nodes shared stalled for a second or two, [all gave up their leaderships](rounds.md#what-went-wrong).

## Noticing
[The measure of health](health.md) is how promptly a node acknowledges, as its peers see it. We meant to use the delays of real acknowledgements, and rejected that on paper.
A node that only leads acknowledges nothing, one that leads nothing observes nothing, and a replica that catches up is late on a node that is well. So while there are writes,
each node sends each peer a **probe** every 7 ms, in the same queues as Raft's messages. An idle cluster sends none, and a peer that is 400 ms behind gets only ten a second. Five times a second it compares its peers (`health/delay.go`).

| A peer is late in a window if | Why |
|---|---|
| Its queue's 90th percentile is twice the others' median, and 2.5 ms more | A node that is stopped for a quarter of the time has an ordinary median |
| Its longest queue is over 100 ms, and eight times the usual. This counts threefold if it grew | A backlog must be found in about a second. The one that a pause leaves only shrinks |
| Its shortest sync is eight times the others', and over 20 ms | A leader commits without its own sync, and a disk that takes in snapshots must not count |

Eight more late windows than prompt ones make a peer slow. Comparing within one window cancels a stall that all share, and the observer's own. The median is weighted by shared ranges,
so idle new nodes do not set the standard. The shortest round trip ever seen is subtracted, so distance is not slowness.

The sync's length is the one figure that a node states about itself, in its answer. Waiting for a real sync would make a node with nothing to write seem quickest, and the hot range's nodes slow.

## Reacting
1. **Accuse.** Beats tell a peer that it is slow. A leader whose followers all say so hands over, without the planner.
2. **Shun.** If the queue is over 400 ms, the peer's beats also renew neither the promise nor the echo. Its leases run out as if it were dead, so they need no new argument.
   A leader that hears this steps down at once, which saves the wait.
3. **Pardon.** Two leaderless replicas that hear each other for 600 ms have their nodes support each other again. Otherwise two survivors that shun each other would never elect. No pardon holds for a node that [hears nothing](../bugs/early-bugs.md).
4. **The planner** gives a node that most peers accuse no replicas and no leaders. After 6 s it takes any leaders that are left, and moves one replica of each range with two such nodes.
   Voters that stay missing are replaced after `dead-after`, as before.

A node whose own disk has stalled now goes on supporting a peer with the same fault, so a shared stall costs no leaderships.

These rules were first checked in a model, which found traps. Each is a script and a kept bug: `shunning-ends-support`, `shunning-still-echoes`, `pardon-resumes-epoch`, `clock-read-before-poll`,
`no-pardon`, `own-campaign-pardons`, `shunned-append-delays-campaign` and `leader-yields-to-one-accuser`. A lease that resumes after a failed handover was kept already, and the margin for drift is tested in `liveness`.
The model shunned at every accusation. We shun only for a backlog, because a lapse of support makes the accuser useless as a successor.

## All at once, or only as many as it takes?
The first version (`4d7c328`) dropped all of a slow node's leaders at once. On one machine that worked. On 12 busy VMs of 4 cores, with no fault, it was a disaster: one node was late for
two seconds, its leaders landed on cold caches elsewhere, and those nodes were accused in turn. Most lateness there comes of load, and ends when part of the load goes. So now:

- A node sheds at a pace that would take 2 s, only while it is still late, and its busiest range last.
- For 5 s after one peer has become slow, another must have four times the usual queue. At first that lasted until 10 s after the peer was well again.
- An observer that is overloaded accuses nobody. One that would pass 75% of its cores by taking its part of the load minds only long queues and disks. That last rule came of `deep`, and has not been measured there.

Each column is one growth from 12 to 20 such VMs, the same ones, at 100,000 writes and 375,000 reads a second. Other changes landed between the two builds.

| | All at once (`15f773f`) | Paced (about `089fda0`) |
|---|---|---|
| Times that a node was called slow in the 80 s before the join | 30 | 3 |
| Write p99 in that time, sampled every 10 s on one load machine, ms | 32 to 224 | 20 to 49 |
| Times that a node was called slow in the 190 s after the join | 16 | 11 |
| Time until even, s | Not within 160 | 116, with one node excused as slow |
| Then two nodes with 540 shared ranges, stopped for 50%: write p99, ms | 18 before, 16 to 38 during | 20 before, 19 to 28 during, sampled |
| Two with 430 or 610 shared ranges, stopped for 90% | p99 back within twice in 7 s; longest stall 5.3 s | p99 sampled at 256 ms after 7 s, 34 ms after 17 s |
| Failed requests; violations | 0; 0 | Not known |

The first run is [starve-20-machines.json](../measurements/results/starve-20-machines.json). We stopped the second's nodes before the load had read everything back, and so lost all but its progress lines.
A range with two replicas that are 90% stopped is slow whoever leads it, until one has moved.

## No severity is worse than both healthy and dead
`TestNoSeverityIsWorseThanBothHealthyAndDead` gives one of three simulated nodes each of 26 faults for 8 s, with no planner. Some of them:

| Fault | Slowest write, ms | All writes' waits, s | p99 after 5 s, ms | Still leads |
|---|---|---|---|---|
| None | 2 | 1.8 | 1.6 | Yes |
| Stopped for 15% | 4 | 2.1 | 4.1 | Yes |
| 25% | 7 | 2.4 | 6.2 | Yes |
| 50% | 12 | 2.4 | 1.7 | No |
| 90% | 502 | 19 | 1.7 | No |
| 99% | 1,001 | 14 | 1.7 | No |
| Syncs of 10 ms | 2 | 2.0 | 1.7 | Yes |
| Syncs of 2 s | 187 | 2.9 | 1.8 | No |
| 0.5% of messages lost | 194 | 5.0 | 1.7 | No |
| 50% lost | 786 | 35 | 1.8 | No |
| Dead | 1,755 | 60 | 1.7 | No |

No fault has a slower write than death, or costs more in all. By the later p99 alone, the mildest are worse than both, by up to 5 ms: that is the margin that keeps healthy nodes from being accused.
Under this light load a stop of 25% is just inside it. Under real load it is noticed.

## `bench starve`
Each run had a cloud VM of 8 cores to itself, and went through all twelve faults for 40 s each. It had `grow`'s nodes and ranges, but a quarter of its rates and 0.8 GB.
No request failed in any, and no answer was wrong. These are [seeds 4](../measurements/results/starve-4.json), [5](../measurements/results/starve-5.json) and [6](../measurements/results/starve-6.json), at about `089fda0`. Misses are bold.

| Fault | Old node: longest stall, ms | Until p99 was back, s | Joining node: longest stall, ms | Until p99 was back, s |
|---|---|---|---|---|
| Stopped for 25% | 64, 146, 90 | **22**, 5, **6** | 76, 69, 130 | 0, 0, 0 |
| 50% | 26, 30, 119 | 3, 3, 4 | 126, 73, 64 | 0, 0, 0 |
| 75% | 127, 81, 47 | 3, 3, 3 | 76, 149, 79 | 0, 0, 0 |
| 90% | **2,155**, **2,037**, 205 | 3, 4, 4 | 142, 137, 278 | 4, 2, 1 |
| Syncs of 100 ms | 29, 39, 22 | 0, 0, 0 | 106, 192, 327 | 4, 0, 3 |
| 5% of packets lost | 730, 1,402, 1,066 | 3, **7**, 4 | 598, 826, 708 | 5, 4, **6** |

**No run met every limit** (2 s and 5 s): each missed two of its twelve faults. The joining node's times say little, since ten nodes and their moves fill such a VM, and the usual p99 was then 14 to 189 ms.
The version that dropped all leaders at once did better here ([1](../measurements/results/starve-1.json), [2](../measurements/results/starve-2.json), [3](../measurements/results/starve-3.json)). With an old node it met every limit in all three runs, with stalls of at most 784 ms.
With a joining one it missed the time for p99 three times in 18. So leaving busy clusters alone has cost the limits of `starve`. The next thing to try is a pace that rises with the queue, between 100 and 400 ms.

[One run at `grow`'s full rates](../measurements/results/starve-full-rate.json), on 17 cores of a machine that had other work, had two faults of 20 s. No request failed. The longest stall was 1.5 s at 90%.
Its usual p99 was 33 ms, and 319 ms late in the stop of 25%, so it says nothing good about the time until p99 is back. One `grow` there, at `d6fd606`, called no node slow and was even in 90 s.

## What went wrong
- **Adding the sync to the queue** hid a node that was stopped for 25% behind the noise of a shared disk. They are now compared apart.
- **A probe that was answered at once** saw 150 ms on a node that was stopped for 90%, while its replicas waited seconds for their turn, and a range stalled for 3.4 s. A probe now waits behind the ready replicas.
  A slow node also refuses calls for ranges that it does not lead without queueing them.
- **Probes that followed the observer's own writes** reached a slow leader only when it was awake, and none left if its appends never arrived. They now keep their own time, and also follow a peer's writes.
- **Seeds found two ranges that stayed unanswered** with two sound followers, whose nodes had too few quick peers to compare with. A peer is now left out of its own median, and one accuser is enough once commits take a second.
- **A third seed** had two nodes abstain, and the one that still lost its appends won again (`ignored_leader_stands_after_abstainers`).

## Mechanisms and constants
| | Before | After |
|---|---|---|
| Ways to find a slow node | 2, by its own reports: slow syncs, and "behind" | 1, by its peers, for CPU, disk and link |
| Reactions | 2, both by the planner: take all leaders; take a percentage | 4: hand over, shun, pardon, and the planner's |
| Constants | 11 | 15 |
| Run by the simulator with a node short of CPU | No | Yes |

So there are more constants, not fewer. Ten decide who is slow, and three of those are there only to leave busy clusters alone.

## Does shedding help on machines as they come?
Nodes with no injected fault were called slow so often that `flood` could not stay even for a minute, and we expected to raise the bar. So we grew a cluster from 6 to 10 cloud VMs of 4 cores, four times on the same machines, with
`grow`'s rates and 2 GB. Two runs had a build that only recorded each window and accused nobody. In the first pair, one node was also stopped for 25% and then for 50% of the time, for 20 s each, after the growth. Times are in ms.

| | Off | On | Off | On |
|---|---|---|---|---|
| Write p99 before | 45.6 | Not known | 29.3 | 21.5 |
| Write p99 during | 37.9 | Not known | 29.4 | 23.0 |
| Write p99 after | 32.6 | Not known | 32.1 | 13.1 |
| Write p99 of the whole run, on the first load machine | 43.5 | 33.5 | | |
| Time until even, s | 79 | About 92, but it did not hold for 60 s | 79 | 102, with two nodes excused |
| Times that a node was called slow | | 19 | | 11 |

The records are [the first](../measurements/results/shedding-off-1.json), [the third](../measurements/results/shedding-off-2.json) and [the fourth](../measurements/results/shedding-on-2.json). **Shedding took about a fifth off write p99 in both pairs, and cost time until even.** Latency comes first, so the bar
stays. Two pairs are few, and the run without shedding came first in each.

The recorded windows show why no bar tells these nodes from a starved one. For 20 s at a time, a node with no injected fault had queues 5 to 11 ms longer than its peers'. The node that we stopped for 25% had 13 ms.
Replayed with a margin of 10 ms in place of 2.5, the 16 accusations before the injected fault became 9, and with a factor of 3 in place of 2 they became 6.

What delays "even" is that a slow node's leaders go to its few partners, which are then over their shares until the planner has spread them. The next section goes on from there.

## Keeping the other nodes even
We ran `flood` with every window of every observer recorded, beside the time that each VM's host took from it. **The nodes that were called slow were slow:** their hosts were then taking about
one core of four or more, for 10 to 100 s. Replaying the windows with a factor of 3 in place of 2, and no higher bar after another node, gave 11 convictions, as the rule in force did. So the bar stays, and we looked at what
kept the *other* nodes uneven, since a slow node is excused.

| Cause | What we saw | Change |
|---|---|---|
| A node that was well again, but not yet allowed leaders, had a full share. It was then the only node below its share, so the planner moved nothing | Others led 10 to 14 ranges each, for up to 20 s | Its share is what it has, until it may take more |
| The successor was chosen by the range's ID | In the planner's model of `grow`, one peer would get up to 165 of a node's 875 leaders, and another 25 | Each leadership goes to the follower that has been given fewer. The most is then 111 |
| Leaders returned from one node at a time | In the model, the others were 8% apart meanwhile | Each comes from the node that has most |
| Two nodes that were slow for 6 s had their common ranges moved, and later moved back | 45 more moves of 256 MB in four minutes | A range of over 16 MiB waits for 30 s |

A node now also sheds all its ranges once most of its peers accuse it. Before, it kept each range that had a follower which had not noticed yet.

These are all the runs, on 4-core cloud VMs. The three of `grow` had the same machines, in this order, with 2 GB and 60 s before the join. "Others uneven" counts the seconds after the growth's moves in which a node that was not excused
had too many or too few leaders. No request failed in a run that finished, and no answer was wrong. The records are in [slow-nodes-even.json](../measurements/results/slow-nodes-even.json).

| Run | Changes | First even, s | Held for 60 s from, s | Others uneven | Its longest stretch, s | Write p99 before, ms | During, ms | Moves ÷ the least |
|---|---|---|---|---|---|---|---|---|
| `grow` | The first three | 83 | 96 | 13 of 76 | 7 | 98.3 | 70.7 | 1.00 |
| `grow` | None | 96 | 127 | 32 of 114 | 11 | 33.3 | 39.7 | 1.00 |
| `grow` | The first three | 82 | **Not by 140** | 11 of 76 | 3 | 34.0 | 27.0 | 1.00 |
| `flood`, other machines, stopped early | None | About 120 | **Not by 190** | 43 of 99 | 20 | | | 1.00 |
| `flood` | The first three | 132 | **Not by 360** | 78 of 277 | 21 | 34.8 | **90.6** | **1.38** |
| `flood` | All four | 144 | **Not by 240** | 16 of 314 | 4 | 43.0 | **97.8** | 1.00 |

**The others are even again sooner, but `flood` still misses its 70 MB/s.** In its last run a node became slow every 22 s. Each time, the others are off their shares for about a second, by a range or two of ten, and that starts the minute afresh.
We see no way to hide that second without making a slow node wait for the planner. And on these machines the moves alone ran at 57 to 68 MB/s.
The last two runs also missed the limit for write p99 during ÷ before, by far. Their hosts took a core from several nodes at once, and their load had only 4 cores and was 7 ms late. We have no run of the old code on those machines,
so we cannot say that these changes are free of blame.

## A starved node and its clients
A node now sheds faster in proportion to its own queue, from 12.5 ms on. It sees that queue in the round trips of its own probes. At a quarter of `grow`'s rates, five stops of 90% then had stalls of 227 to 911 ms.

At the full rates, on six 4-core VMs, the same fault stalled ranges for over 4 s, although the node led nothing after about 2 s. **Its clients did not know that.** The node still answered a little, so they did not take it for
silent. They learnt of each range's new leader only from the starved node, behind its backlog and with hardly any credit. So a node that most peers shun now breaks its clients' connections, and refuses new ones for two lease durations.
The clients then do what they do for a dead node. The time is limited because a range may have no better leader, and followers forward nothing to a node that they shun.

| One node stopped for 90%: longest stall, ms | Without | With |
|---|---|---|
| 4 nodes on an 8-core VM, at three quarters of `grow`'s rates for each. Two VMs, in opposite orders | 1,598, 1,621, **2,248**; **2,284**, 1,147, **2,573** | 1,086, 1,110, 1,577; 1,089, 1,766, 1,321 |
| 6 VMs of 4 cores at `grow`'s full rates, with three nodes in turn for 20 s each | **4,126, 4,804, 4,872** | **2,308, 2,227,** 1,941 |
| The slowest request there, ms | 9,634 | 2,310 |

In the last two rows, "with" also has [the repairs of admission control](admission.md#a-way-round-the-credit). No request failed in any run. The records are in [starve-turn-away.json](../measurements/results/starve-turn-away.json).
**At the full rates the limit of 2 s is still missed, twice in three.** About 0.9 s go by until the peers shun the node, and 1.2 s until its leases end. A node so starved cannot step down from 1,500 ranges any sooner.

**The limit for a stop of 25% is not shown to be met.** Two such stops at a quarter of the rates had p99 back in 0 and 8 s. At the full rates, p99 over three stops was 27 to 31 ms, and ordinary seconds there had 14 to 95, so those machines cannot show it.

[A later entry](shunning-on-suspicion.md) breaks that stall down, and changes when shunning begins and how a window is judged.

## What is left
- [An independent check](../measurements/independent-check.md) saw a node keep its leaderships for over 10 s, when another had been slow 3 s earlier. The higher bar now ends sooner (`TestOneSlowPeerDoesNotHideAnotherForLong`). But that machine was overloaded, so the cause may have been the rule for busy observers, which stays.
- While replicas move, leaders go only straight to a peer, so the others can stay uneven for longer.
- On 4-core VMs near their limit, a node is still called slow about every 20 s with no fault injected. Its queues then are as long as those of one stopped for a quarter of the time. Shedding then [helps p99, and delays "even"](#does-shedding-help-on-machines-as-they-come).
- Stalls that strike less than about once a second are never noticed, and nor is anything when half of a node's peers are slow.
- A slow node does all of a follower's work, and puts none off.
- A route that becomes longer for good looks like a queue, until either node restarts.
- A restarted node is called slow for a few seconds while it catches up.

## Still open: leaders that go round
On twelve busy machines of 4 cores, [most nodes were called slow at once](../measurements/rehearsal.md), and passed their leaders round. An idle cluster can do it too. In one run of `bench idle` at `45825c6`, a node was called slow
three times in a row, 23 s apart, each time while it was getting its 1,458 leaders back. `127170b` also called nodes slow while it made the ranges, 14 times against 11 in one pair of runs. Eight idle nodes did not reproduce it.

The rule [became more eager](shunning-on-suspicion.md) just before those runs, and the two rules have not been compared on many machines. That is the next thing to measure.

[One state for each link](link-states.md) has since replaced the scores, shunning and pardons.
