# A starved node's longer waits outlasted their reasons

**Who found it.** A review of [the fix for storms of elections](election-storms-end-slowly.md), which had added a condition to the promise of an answer within 5 s.

**How it showed.** In the simulator, two voters ran for 10 ms in every 1.5 s while their leader died, and their first pre-votes were lost. They then ran freely, and the range stayed silent for over 5 s.
And a voter that ran for 50 ms in every 550 ms took up to 6.3 s to help replace a dead leader, although each round trip took under 0.6 s.

**Cause.** There were three.
1. A timeout took the slack when it was planned, and kept it. One backoff could last 15 s.
2. The slack itself took up to 6 s to fall, and the measure of waits for a core longer.
3. A dead peer was given all of this node's slack, although its heartbeats had been on time, and another peer's answers showed that none waited in a queue here.

**Fix.**
1. A timeout goes by the slack that the node has when it runs out, and is looked at again every 0.4 s until then. A planned campaign is planned anew when starvation ends.
2. The slack ends after 2 s on time, and after two readings without a long wait for a core. Gossip and the planner's calls keep the slower measure, since no range waits for them.
3. Once another peer has answered a heartbeat that left after the support ran out, a starved node allows only for the silent peer's own lateness, and for its own waits for a core.

The simulator's silence after the leader was killed, at the worst of 16 moments, before and after. The starved nodes ran for 50 ms between stops.

| Starved | Stops of 300 ms | 500 ms | 700 ms |
|---|---|---|---|
| One follower | 4.8 s, 3.0 s | 6.3 s, 4.2 s | 8.3 s, 5.7 s |
| All three | 5.0 s, 3.7 s | 5.5 s, 4.7 s | 6.9 s, 5.9 s |

On real nodes, with one stopped for 0.5 s in every 0.6 s, it was 4.4 s in one run before, and 2.0 and 3.2 s in two after. The first case did not show on real nodes, where no pre-vote was lost.

**What failed.** A node amid a storm is on time while it waits for a slower one, so the slack must not end too soon. These are the elections of 91 ranges at a speed of 0.03:

| The slack | Draws | Elections | Mean |
|---|---|---|---|
| As it was | 20 | 86 to 250 | 110 |
| Halves with each tick on time | 6 | 108 to 140 | 126 |
| Ends after 1 s on time | 6 | 92 to 116 | 107, but 293 at a speed of 0.01, against 179 before |
| Ends after 2 s on time | 20 | 93 to 152 | 112, and 199 at 0.01 |

A replica first kept its note of starvation while it had a leader. That cut its wait short in a later transfer, which then counted as an election, and `TestRangesThatRestartTogetherElectOnlyOnce` failed.
With that mended, 5 draws of 20 are over that test's limit, and 4 were before all this. In the worst, a leader steps down because both its followers have become late.
Having it stay if their heartbeats show them to be starved made it 9 of 20.

To wake all replicas when starvation ends was not built: on a large node that is itself enough work to starve it again.

**What it costs.** A storm has up to a tenth more elections. A starved node advances each replica that is overdue every 0.4 s, without a message.

**What is left.** Stops of 700 ms still take over 5 s. That is part of [an open bug](starved-nodes-fail-requests.md).

**Test.** `TestNodesThatAreNoLongerStarvedDoNotWait`, `TestStarvedNodesReplaceADeadLeaderInTime` and `TestOnlyALongQueueForCoresIsACrowd`.
