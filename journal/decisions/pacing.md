# The pace of moves

**The problem.** Each node used to [learn what its write latency was without moves](learned-pace.md), and slowed its moves while latency was above that. It stopped them for
1.5 s in every 12 to learn again. Three things were wrong with that.

- **It slowed moves that hurt nobody.** A node's latency also rises when it fills, or when its host takes its cores. At full size, nine tenths of the moves took 140 s and the slowest
  new nodes as long again, with no gain that clients could see. `flood` gave a new node anything from 35 to 72 MB/s.
- **It hurried when it should not.** A noisy minute before the join became the baseline. One such `grow` was even in 27 s, at nearly twice the usual p99.
- **It was hard to reason about:** 367 lines, with about two dozen constants and a memory of minutes.

Bytes [no longer count against the number of small snapshots](what-a-snapshot-waits-for.md), as they do below.

## Two designs
1. **The learned baseline,** with its probes. `cc9ba53` is the last commit that has it.
2. **Absolute signals** (`c62d416`, and kept). The pace is a function of the last second or so, in 220 lines.

| A node that | Moves data at |
|---|---|
| Has clients | A steady pace: 80 MB a second each way, and 26 ms more for each small snapshot that arrives |
| Has less than one request in progress on average, as have its senders | Up to ten times that |
| Has a median delay of over 5 ms at its log's sync or on the way of its snapshots, or has storage that is behind | The steady pace divided by the square of how far it is over, but at least 10 MiB a second |

A chunk's delay is its round trip from the grant, less the time that the sender held the grant, and less the shortest trip so far. So distance does not count as a queue. Repairs are not
counted as snapshots, and `move-rate` replaces the whole table except for storage. [Slots and priorities](learned-pace.md#slots-and-bytes) are as they were.

**We meant to use the loop's delay too, and did not.** It says how fast a machine is, and little about the moves. Before any move, its p99 ran from 0.8 to 2.5 ms on six like VMs under like load, and
the moves added 0 to 1.6 ms to that. Any threshold would have held some node down for good. In an overload it is high everywhere, just when moves are the way out.
Without it, no signal sees a lack of cores. So the steady pace has to be safe by itself, and [snapshots yield their core](../measurements/cost-of-moves.md#giving-the-core-back).

Until `1c8f369`, the second limit was a separate one of 30 snapshots a second, and every figure below is from then unless it says otherwise. That is the same pace for `grow` and for `flood`. But `full`'s
ranges of 2.6 MB would have met both limits at once, at 78 MB/s. They now get 44 MB/s, which should make it even in about 160 s. **`full` has not been run with either.**

**The two steady limits are constants, chosen by these runs.** The first is about the least that fills a new node at 70 MB/s, and the second about the least that makes `grow` even in 100 s. One limit cannot
serve both: on a quiet VM, a small `grow` at only 27 MB/s had a write p99 of 20.4 ms, against 8.3 at 10 MB/s. (On a noisy one it was 30.5 against 44.5.) On machines of another class an operator may want `move-rate`.

## Large ranges: `flood`
All runs were on the same ten cloud VMs of 4 cores, capped as in [flood](../measurements/flood.md). Their hosts took up to 0.4 cores from some, and 0.95 from one in the last run. No request failed in a run that finished, and no answer was wrong.
The first four had 60 or 70 s of load before the join, and held even for 5 or 10 s. The fifth had 120 s and 30 s, and the last two 120 s and 60 s.

| Pace | Commit | Write p99 before, ms | During, ms | Ratio | MB/s into a new node | Last tenth ÷ whole |
|---|---|---|---|---|---|---|
| Learned baseline | `7da2abb` | 21.8 | 24.2 | 1.11 | 55.6 | 0.22 |
| `move-rate 90MiB` | `7da2abb` | 16.6 | 31.6 | 1.90 | 88.1 | 0.17 |
| Absolute, steady at 84 MB/s | `c62d416` | 13.0 | 17.8 | 1.37 | 79.4 | 0.18 |
| Absolute, at 80, during [a trial](../measurements/cost-of-moves.md#giving-the-core-back) | `31ebe43`, changed | 13.8 | 17.3 | 1.25 | 76.5 | 0.17 |
| Absolute | `5477b2b` | 11.4 | 14.8 | 1.30 | **59.1** | **0.38** |
| Absolute | `edb979f` | | | | **Never held even** | |
| Absolute | `edb979f` | 18.6 | 30.7 | **1.65** | **55.9** | **0.36** |


**All three runs with the full "before" missed 70 MB/s.** The moves themselves ended after 108, 110 and about 112 s, which is 73 to 76 MB/s. But the figure counts the time until the cluster stays even, and the new
check for slow nodes kept unsettling the leaders. A node whose host took its cores was called slow and gave up its leaders, and the others were then off their shares for a while.

- At `5477b2b` that happened to two nodes in turn, and the cluster stayed even from 139 s.
- At `edb979f`, with a stricter check, the first run was even for nearly a minute and was then unsettled several times. We ended it 270 s after the join, and it left no report.
- In the last run one node lost 0.95 cores to its host, and was slow to the end. Write p99 was 36.6 ms after the moves, which is higher than during them.

One more run of `5477b2b` was stopped while it loaded its data. The other nodes' leaders are [now kept nearly even](slow-nodes.md#keeping-the-other-nodes-even) while a slow node sheds or regains its own, but the run still misses its limit.

Under the learned baseline, the senders' budgets averaged from 28 to 71 MB/s, and the receivers' went unused. Under absolute signals, every node kept the steady pace throughout the run in which we sampled it.

## Small ranges: `grow`
3 nodes grew to 5 at a quarter of the load, once with each design on each of two cloud VMs of 8 cores.

| | VM A, learned | VM A, absolute | VM B, learned | VM B, absolute |
|---|---|---|---|---|
| Write p99 before, ms | 8.1 | 5.0 | 7.0 | 8.3 |
| Write p99 during, ms | 8.6 | 9.7 | 13.4 | 21.8 |
| Write p99 after, ms | 6.0 | 6.6 | 13.2 | 10.4 |
| Until even, s | 58 | 46 | 72 | 46 |
| Last tenth ÷ whole | 0.24 | 0.15 | 0.17 | 0.15 |

**Here the learned baseline had the lower p99,** by going slower. These VMs get twice as many moves for each core as the 32-core machine does. On that one the learned baseline took 92 to 99 s, which
is the steady pace. We could not compare the two there. One run of `1c8f369` on VM A was also even after 46 s; its host took cores meanwhile, and write p99 was 22.7 ms during the moves and 13.7 after.

At full size on a shared machine, `c62d416` was even after 90 s, of which the last tenth took 12. That machine was too busy for its latencies to mean anything. `7da2abb` had taken 50 s there, because
the noise had become its baseline.

`chase` sets its own rate, and still needs one snapshot for each replica, 589 to 631 MB of log and no stall over 57 ms. Its limit of 8 ms for the hot range's p99 was missed on both machines that we had:
12.4 on VM A and 23.9 on the shared one. It was higher than 8 before the moves on both. The records of all these runs are in [pace.json](../measurements/results/pace.json).

## A slow link
Three nodes on one VM grew to four, and the new node's link was capped at 300 Mbit/s, or 37.5 MB/s. The automatic pace swung between 20 and 45 MiB/s, the node took in 30 MB/s, and `drover moves` named the network.
But its peers, which reached each other over loopback, then called the node slow, and the growth stopped at 10 moves of 18 for as long as we watched. That also happened with `move-rate 80MB`, which went on after half a minute.
So these two runs show that the signal works, and not what it gains. **A queue of 5 ms may be enough for a new node to be called slow.** We did not repeat this with the stricter check.


## A slow receiver
A slow receiver's share waits at the planner and in its own queue, and uses none of a sender's budget. That needed no change. In the planner's model, with one or two new nodes at a twentieth of the
others' pace, the others fill at most 3% later (`TestASlowReceiverDoesNotHoldUpTheOthers`).

## Decision
Absolute signals stay. They make the time of a growth predictable, and nothing in a node's past can leave it crawling. **The price is that they do not adapt to cores.** Where a machine is small for its
load, the learned baseline goes slower and keeps p99 lower.

*What went wrong on the way.* The first version took chunks that queued for a busy receiver for a queue in the network. On a VM whose host took its cores, that stretched a growth from 90 s to 100 and 103 (`31ebe43`).

## A share of the machine
**The problem.** 80 MB/s is 2.3 hours for the 672 GB of a new node, on any hardware. Once [a byte cost less](cheap-snapshots.md), the constant was the limit.

| Resource | Its share | Known from |
|---|---|---|
| Cores | 50 MB/s, or 13 small snapshots a second, for each. That is about a sixth of a receiver's | Their number, divided by how far the loops' lag is over 2 ms |
| Link and disk | 80% of what they carried when a queue formed | Trying. The rate starts at 80 MB/s and grows by a tenth in each window that uses it. After a queue it rests for 30 s, and then grows by a fiftieth |

A receiver returns each chunk's wait in its next grant, so a sender learns of its own link too. The window is eight chunks and two round trips at the pace, where eight alone gave 13 MB/s at 40 ms.
A chunk waits no longer than twice its range's writes allow, unless `move-rate` is set.

**Only what lies above 80 MB/s is learned.** The first design learned a baseline, and noise made it crawl. Here noise can at worst take the pace back to what it always was.

| Not chosen | Why |
|---|---|
| Raise the constant, and leave a slow link to the square of its pressure | That settles with a queue of over 5 ms standing, which every write would pay |
| Read the link's speed from the kernel | VMs give none, or a wrong one, and caps are elsewhere |
| Measure the streams' own CPU time | Go has none for a goroutine, and the compactions that follow are not theirs |

Six aged ranges of 256 MB moved to a fourth node, beside 10,000 writes and 37,500 reads a second on other ranges. Each node had four cores, of a VM that other work kept busy, and its files in memory. The builds alternated.

| Build | MB/s, with the first 3 s of rising | Write p99 before, ms | During, ms |
|---|---|---|---|
| `d2d8ada0` | 74; 76 | 7.9; 6.3 | 13.5; 21.3 |
| Cheaper snapshots, at this pace | 152; 164, and 200 once risen | 9.6; 6.5 | 11.0; 2.6 |

The last figure shows how much the other work mattered.

**On links of 1 Gbit/s,** a fourth node took 1.4 GB beside 3,000 writes a second, with all on four cores. The share was then 85%, with a rest of 15 s. The pace rose to 123 MB/s, fell back, and settled at 105.
Write p99 was 6.1 ms before and 9.0 during: 9 to 16 in the seconds of trying, and 5 to 7 once settled. So trying is what costs, and the share was lowered and the rest doubled.

**`grow`** was even after 67 s, in one run on a VM that other work kept busy. Write p99 was 11.6 ms before and 23.9 during, which misses its limit. What a small snapshot costs its receiver, four syncs among it, has hardly changed.

## Nodes that are short of CPU
[Feedback](haste.md) has since replaced the table of this section.

Two runs on [cloud machines of 4 cores](../measurements/quarter.md) asked for opposite things. In one, each old node went on losing 25 replicas a second while it tipped over. In another, which was overloaded from its start, a new node got only 20 MB/s.

**The signal** is the lateness of the worst voter among the ranges that a node is offered for balance. The receiver probes them all anyway, so no message changes. In eleven of the planner's events on such machines, the usual node was 5 to 25 ms late, and mostly under 10.
The node that was called slow was 11 to 247 ms late.

| Lateness | Pace |
|---|---|
| Up to 6 ms | 38 empty snapshots a second, and 4 more for each core. It was 13 for each core, but a snapshot's syncs are not divided among cores |
| Up to 100 ms | Down to 38 |
| Up to 400 ms | All of it is divided, down to a quarter |
| Over 100 ms for 10 s, or for a quarter of the time; or the node's own lag is over 25 | Back at 38, and streams stop yielding their core |

What cores add also goes while the mean sync takes over 2.5 ms, with each counted for as long as it took. The median had not seen [a run whose write p99 rose sevenfold](small-moves.md#on-an-idle-machine). Only a unit test shows this at work.

| Not chosen | Why |
|---|---|
| Have a leader refuse moves while it lags | A second pace beside the first, and one that stops in a lasting overload |
| Send the lateness with the offer | It would be old by the time that the offer leaves the receiver's queue |
| Divide from 25 ms on, and give up only after 10 s over 50 | The second version, `3c117cfc`. Beside two bad hosts it held a growth to 9 moves a second, and not 17, although sending took 1% of the old nodes' CPU. On ordinarily noisy hosts it held 71% of the time, for no gain that showed |
| Stay at a quarter for as long as a voter is late | That was the first version, `2775a55a`. By arithmetic it gives the overloaded cluster 15 MB/s |

The 20 MB/s had two likely causes. A sender's budget fell to 10 to 20 MB/s for "a queue at the disk", because a loop that lags is late to see a sync end. The lag is now subtracted.
And each stream moved a chunk in about 25 ms, since it yielded after each to a dozen threads that waited for the cores. In the next run, with cheaper reads too, a new node got about 55 MB/s.

**A link that was full is tried again after 30 s, then 60, 120 and 240.** In the tests' model that keeps a queue on it for under 1% of twenty minutes. Capped machines were not run again.
