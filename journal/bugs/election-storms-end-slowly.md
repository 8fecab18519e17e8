# A storm of elections ended slowly on nodes that were short of CPU

**Who found it.** A run with a million ranges, and then the simulator.

**How it showed.** 240 nodes with 240,000 ranges were restarted together, on 28 cores that other work shared. It took 100 s until nearly all ranges counted as available. 36 nodes with 96,000 ranges on 4 cores had leaders for two thirds of them after 70 s.
In the larger cluster, a new planner had no whole view after two minutes, while clients were served.

[Eleven other causes were mended](../decisions/a-planner-that-is-short-of-cpu.md) first. A longer gap between elections did not end it.

**In the simulator,** three nodes with 91 ranges are killed and started together, on processors that are slowed so that each range stands for thousands. There were two draws of each:

| Speed | Elections | Until every range is led and level |
|---|---|---|
| 1 to 0.15 | 91, 91 | 2.8 to 3.8 s |
| 0.1 | 93, 91 | 5.8 s, 4.5 s |
| 0.07 | 92, 143 | 9.0 s, 8.3 s |
| 0.05 | 104, 342 | 15 s, 27 s |
| 0.03 | 1,705, 1,826 | Not within 3 minutes |

A simulated node answers nothing until its round is paid for, whereas a real one sends and receives within a long turn. So it may collapse sooner than a real one.

**Cause.** A trace showed three steps.
1. A replica took its place in the order of campaigns as it opened, before its node had heard any peer. So after a restart of all, each voter took itself for the first. That tripled the work, and ties gave one node nearly every range.
2. Candidates and leaders repeated their messages after 200 ms, while the first ones waited in a queue. Rounds grew to over a second.
3. The leaders then stepped down together, and all began again.

**Fix.** A node that is starting counts all voters in that order. And a node whose own heartbeats leave late adds [a slack](../../docs/internals/rules.md#a-node-that-is-short-of-cpu) to each timeout from which it would conclude
that another has failed (`liveness/slack.go`). Support that lasts longer is always safe, and no lease is lengthened. Three draws of each gave:

| Speed | With a slack for elections and support only | With the order, a slack for leaders' repeats, and no accusing |
|---|---|---|
| 0.07 | 91 to 159 elections, in 6 to 12 s | 91 to 92, in 5 to 8 s |
| 0.05 | 92 to 212, in 7 to 26 s | 92 to 96, in 9 to 12 s |
| 0.03 | 134 to 305, in 17 to 53 s | 93 to 97, in 14 to 17 s |
| 0.02 | 97 to 359, in 33 to 111 s | 96 to 176, in 19 to 38 s |
| 0.01 | Not within 2 minutes | 97 to 153, in 32 to 55 s |

A cap on a node's unfinished elections was not built. It would have to be under ten here, and a node that is late for its clients' sake would then take minutes over an ordinary failover.
The restarts of real nodes at those sizes were not repeated.

**What it costs.** A starved node notices a peer that has really failed, or its own stalled disk, up to 10 s later. [Most of that was won back](slack-outlasts-its-reason.md). After a restart with a voter still down, a range's first election can come 0.4 s later, or 0.8 s with five voters.

**Test.** `TestRangesThatRestartTogetherElectOnlyOnce`, `TestOnlyLatenessThatGoesOnStarvesANode` and `TestEvenAStarvedNodeStopsSupportingASilentPeer`.
