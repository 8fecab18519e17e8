# Shunning on suspicion

**The problem.** With a node stopped for 90% of every 20 ms at full rates, ranges [stalled for 1.9 to 2.3 s](slow-nodes.md#a-starved-node-and-its-clients), where the limit is 2 s.
With a stop of 25%, write p99 took from 5 to 22 s to come back, where the limit is 5 s.

**Method.** A build traced every window's probes, every long round, each node's count of leaders and each long stall. It also allowed a stop of 95%, which starves a
lightly loaded node about as much as 90% starves one at full rates. Its runs are in [starve-traced.json](../measurements/results/starve-traced.json).

## Where the time went
These runs had four nodes with 5,800 ranges, 12,000 writes and 40,000 reads a second, on 8 cores of a busy shared machine. Each stopped one node for 90% and then two for 95%.
The table has the stops of 95%. Times are in seconds from the start of the fault.

| | Before | | Shunning on suspicion | | Also the other changes, in a first form | |
|---|---|---|---|---|---|---|
| Most peers say that they shun the node | 1.11 | 0.90 | 1.30 | 0.88 | 0.77 | 0.77 |
| It hears that, and turns its clients away | 1.20 | 1.04 | 1.32 | 0.98 | 1.02 | 1.08 |
| Most peers' support has run out | 2.24 | 2.09 | 2.12 | 1.47 | 1.48 | 1.55 |
| Nearly all its ranges have new leaders | 1.9 | 2.1 | 2.1 | 1.7 | 1.6 | 1.9 |
| **The longest stall** | 1.91 | **2.04** | 1.34 | 1.60 | 1.57 | 1.82 |
| The longest stall in that run's stop of 90% | 1.33 | | 1.25 | | 1.04 | |

A stall is shorter than the time until a new leader if the node still answered some writes at first. Two faults for each build are few, and the machine was noisiest for the old build.
A first run of the old build, at 30,000 writes and 110,000 reads a second, overloaded those cores whatever the fault, and failed 1.1 million requests.

**A starved node's rounds last 0.3 to 1.1 s,** since each takes in up to 512 KiB from every peer, which can be 25,000 messages. So whatever needs that node costs a round or two: hearing that it is shunned, stepping down,
and syncing before it says so. Its ranges in fact wait for its leases to run out. That wait of 1.2 s was the largest part, and it began only after about 1 s of detection. The elections took 0.1 to 0.3 s, and the clients 0.1 to 0.2 s more.

| Option | Verdict |
|---|---|
| The node gives up all its leases in one heartbeat | Rejected on paper. It needs a new format, and that heartbeat would leave only at the end of a long round, at about 1.35 s |
| Shorter rounds, by reading less in each | Not tried. It would change how every overloaded node batches its work |
| A shorter lease | Not tried. Every pause of a second would then cost elections |
| **Stop renewing support at the first window in which a long queue grows** | Kept. A renewal that is left out costs nothing unless the next four are too, so the lease itself is the time in which the peers make sure |

The node is still told only once they are sure. Two smaller causes showed in the traces:

- A starved node sends one heartbeat in a round, and a window without one was not judged, so that a pause would count once. Such windows now count if the queue was already growing.
- Taking over the first ranges overloaded an observer for one window. It then ended its shunning, and renewed its support for another 1.2 s. Overload now only keeps an observer from beginning to shun.

With `--reads quorum`, a node's reads wait while it is suspected, because the echo is not renewed either. We did not measure that.

## Mild slowness
On a cloud VM of 8 cores, with six nodes at 0.3 of `grow`'s rates, a stop of 25% was noticed after 1.5 and 3.0 s, and the leaders left in 2 s more. The traces showed two faults in the measure.

- **The 90th percentile of 28 probes lay right on the bar.** It is now the 95th.
- **Shedding hid the slow node.** Its leaders lengthened the others' queues from 2 to 14 ms, so it seemed cured, and kept 111 leaders until 5.8 s. For 5 s after a peer has become slow, it now only has to be 2.5 ms later than the others.

We replayed that run's windows under other rules. Times are until most peers accuse the node, in seconds. "Wrong" counts accusations of a node that had no fault, in four minutes.

| Rule | 25% | 25% | 50% | 90% | Wrong |
|---|---|---|---|---|---|
| The old one | 1.5 | 3.0 | 1.6 | 0.7 | 0 |
| A window counts up to threefold, in proportion to its queue | 1.4 | 3.0 | 1.0 | 0.5 | 1 |
| The same, with a margin of 1.5 ms | 1.3 | 1.8 | 0.8 | 0.5 | 2 |
| The longest probe | 2.7 | 2.4 | 1.6 | 0.7 | 0 |
| **The 95th percentile, and threefold only for a growing queue of eight times the usual and over 20 ms** | 1.6 | 2.2 | 1.6 | 0.5 | 0 |

We built the second first, and took it back: a conviction for a burst of 0.6 s moves leaders when the trouble is already over. The last rule can do that too, but only for queues that clients feel.
In the replay of another run it convicted one sound node while the bench read all data back, where the old rule convicted none.

With the first form, two stops of 25% had p99 back in 4 s each, from a usual 2.4 ms. Single pauses of 60 to 800 ms drew no accusation, there or on the shared machine. That VM was lost before we had fetched that report, or that of a whole run of `starve`, which we never saw.

## `bench starve` and `bench failover`
Both runs of `starve` were at about `296de17`, with six nodes, 8,750 ranges and a quarter of `grow`'s rates. [Seed 8](../measurements/results/starve-8.json) had a cloud VM of 8 cores and faults of 12 s.
[Seed 9](../measurements/results/starve-9.json) had 8 cores of the shared machine, and three faults of 10 s. No request failed, and no answer was wrong.

| Fault | Seed 8, old node: longest stall, ms | Until p99 was back, s | Joining node: longest stall, ms | Seed 9, old node: longest stall, ms | Until p99 was back, s |
|---|---|---|---|---|---|
| Stopped for 25% | 76 | 5 | 192 | 95 | 1 |
| 50% | 84 | 4 | 199 | 47 | 0 |
| 75% | 163 | 4 | 247 | | |
| 90% | 1,270 | 3 | 324 | 1,062 | 2 |
| Syncs of 100 ms | 60 | 4 | 187 | | |
| 5% of packets lost | 402 | 2 | **Not run** | | |

Every fault that ran met its limits, the stop of 25% with nothing to spare. But seed 8 **ended before its last fault,** because a drain was refused for lack of a node with room. The data of 26 nodes had probably filled the VM's 8 GiB, which we did not confirm.
Its joining nodes had p99 back within 2 s, which says little, as ten nodes filled the VM and the usual p99 was 69 to 107 ms. Seed 9's usual p99 was 10 to 21 ms, too noisy to show a mild fault.

**One run of `failover` [missed its limit of 2 s](../measurements/results/failover-8750-ranges.json).** It had the same VM, all 8,750 ranges and 0.4 of the rates, which saturated it: write p99 was 44 ms before any fault. No request failed.
All ranges answered **2.01 s** after a kill, **2.26 s** after a kill of the hot range's leader, 1.78 s after a pause and 1.65 s after a cut. When idle they took 1.1 to 1.3 s.
A graceful restart stalled a range for 155 ms, and write p99 afterwards was 1.43 times that before. [The earlier runs](restarts.md#the-result) had 3,500 ranges, so 2.5 times fewer elections. We have neither traced this run nor repeated it.

## Nothing could be removed
We had hoped that earlier shunning would make some later additions needless, and switched them off one at a time in the simulator's sweep. The figures are all writes' waits together, in seconds. A dead node costs about 60.

| Without | Stopped for 90% | For 99% | 5% lost |
|---|---|---|---|
| Nothing | 8.4 | 29 | 11 |
| Shedding faster when the queue is long | **11.6** | 29 | **15** |
| Stepping down on being shunned | 8.4 | **38** | 11 |
| Stepping down when a transfer fails | 8.4 | 29 | **22** |
| Letting most peers speak for all followers | 8.4 | 29 | 11 |

The last cannot show with three nodes. On six real ones, one peer of five never accused a node that was stopped for 25%, and its ranges would have stayed. The pardon, the fewer probes and the special cases of elections each have a script that fails without them.
Turning clients away is what frees them from rounds of a second. So this change adds one flag to a peer's state and no constant, and removes nothing. The rule for observers that use 75% of their cores is still unmeasured.
Before these changes, the sweep's three figures were 9.8, 24 and 11, so they gain nothing there: the simulator has no long rounds.

Two kept bugs escaped their scripts once shunning began earlier. Those scripts stay as they were, and `resumed_support_is_a_new_epoch` and `deposed_appends_delay_no_campaign` now catch the bugs. `backlog_costs_one_lease` fails without the change.

## What is left
- A node that is starved badly enough costs as much as a dead one, and about 0.3 s more. A stall of 0.5 s would need rounds of bounded length.
- We have not compared the old and the new measure in a growth on many machines as they come. The new one convicts sooner, so it may delay "even" further.

[One state for each link](link-states.md) has since replaced the scores, shunning and pardons.
