# The main job on 20 cloud VMs of 4 cores

## The question
Release 0.2.0 tipped over in this run: 192,157 requests failed, and write p99 during the moves was 204 ms, 8.9 times the floor's. One machine of 32 cores never showed that. Its cores are fast, its round trips take
microseconds, and no host or tunnel takes a node's time.

**With one sync, the steady path, several loops, the ledger and weights, does a node of 4 shared cores hold the reference load through a growth? If not, where do its slow writes wait?**
The smallest cluster that has the reference case's peers and load for each node is 12 → 20, with four load machines of 8 cores.

## The first run: it still tipped over
`fcd82e18` had one sync, the steady path, several loops, the ledger and copysets, but neither weights nor followers' credit. One run, with no wrong answer.

| | Drover | The floor |
|---|---|---|
| Failed requests; refused attempts | **61,432; 2.65 million** | |
| Longest stall | **12 s** | |
| Write p50; p99 (Drover's is the median second's), ms | 18.6; 54 | 10; 24 to 27 |
| Verdicts of "slow" | 105 | |
| A node's cores, of 12 nodes; of 20 | 1.7 to 2.2; 1.2 to 1.7. Release 0.2.0 took 1.5 | |
| Moves | The least 21,000 in 75 s, then 3,000 more before it was even, and more after that | |

The rest comes from each node's metrics every 2 s, and two profiles of 10 s on each old node. Times count from the first sample: the load began at 10 s, and the new nodes joined at 135.

### The causes, in order of harm
1. **Four nodes passed leaders round among themselves,** from 137 to 168 s. That had 37,000 of the failures, and the longest stalls. Within 7 s of the join all four were called slow, by counts that included the eight idle newcomers.
   Each then gained up to 460 leaders a second and lost them again, with up to 250 campaigns a second. We infer that they share most of their ranges, so each had only the others as heirs.
   The moves converged on them too: for a while three of them lost 64 to 102 replicas a second, and the others 3. That is probably the rule for a range with two slow nodes.
2. **Shedding cascaded before any move.** A node at its limit gave away all of its 2,400 leaders within 2 to 4 s. Its heirs then led up to 3,400, and fell next. Up to 8 of 12 nodes counted as slow, and leaders changed about 55,000 times in two minutes.
3. **Heirs were cold.** A follower cached no rows. Reads that missed took 27% of all CPU, and warming 4% more. Nodes made up to 18,000 reads of files a second. A sixth of a miss went into allocating for Pebble's cache, which was still growing.
4. **Credit ratcheted down.** Nodes refused only about 19,000 calls. The others were refused in the clients, for lack of credit, which fell to 6 to 20% whenever writes took about 100 ms.
   The hot range's leader also led some 2,400 others, and fell behind. 24,000 requests that were due from 43 to 51 s failed. The same node had served 56,000 writes a second when it led little else.

### Where a slow write waits
For a core. These are the old nodes' intervals from 70 to 135 s, ranked by the mean time of a write at the node:

| Rank | Write, ms | Sync, as the loop sees it | The two loops, busy | The node's cores | Idle | Stolen | Reads of files a second |
|---|---|---|---|---|---|---|---|
| Best quarter | 11 | 1.2 | 1.26 | 1.55 | 1.01 | 0.22 | 2,200 |
| Second | 16 | 1.7 | 1.46 | 1.70 | 0.85 | 0.27 | 2,700 |
| Third | 22 | 2.3 | 1.60 | 1.81 | 0.72 | 0.33 | 3,400 |
| 75 to 90% | 33 | 3.3 | 1.62 | 1.81 | 0.61 | 0.59 | 3,600 |
| Worst 3% | 114 | 8.1 | 1.85 | 2.02 | 0.54 | 0.51 | 4,100 |

- **Half an idle core is not room.** Nodes that were far behind got 2.0 to 2.3 cores, and their machines still counted 0.5 to 0.6 as idle. The tunnels took about one, and some hosts 1.5.
- **The loops were on a core for only about 0.5 s of their 1.6 busy ones.** These data do not say whether they waited for the kernel, for Go's scheduler or for each other.
- The disk is not the limit: a sync took 0.5 to 0.7 ms as soon as a node led nothing.
- The network has a tail of its own. With 20 nodes a read took its node 0.1 ms on average, and its client 3.5 at the median and 12 at p99.

| Share of the nodes' CPU | Before | During the moves |
|---|---|---|
| The loops, with their sends | 30% | 35% |
| Reads that missed, and warming | 30% | 18% |
| Clients' connections, with the reads that hit | 11% | 10% |
| Flushes and compactions | 10% | 11% |
| The committer | 7% | 8% |
| Sending snapshots | | 3% |

*Wrong guesses:* that the hot range was the one that stalled, since the first failure was there; and that the failures came mostly before the moves.

### What was done about cold heirs and packets
Each was measured alone, on one busy machine.

| Change | Measure | Before | After | |
|---|---|---|---|---|
| Followers cache their writes while the row cache has room (`49617a43`) | Three nodes with 580 MB. Reads of files in the 17 s from a pause of one; misses of Pebble's cache; CPU seconds | 54,100; 168,000; 21.3 | 4,100; 7,600; 18.6 | Kept. One pair of runs, side by side. Latency did not change there |
| Its cost | CPU seconds of the preload; of 16 calm seconds; the nodes' memory, GB | 35.1; 18.0; 3.2 | 37.9; 18.1; 4.5 | |
| [A client sends twice in a round trip](../decisions/client-sending.md) (`0db1aff0`) | Packets a second; the nodes' cores | 19,900; 1.85 | 12,100; 1.55 | Kept |
| Rests of up to 1 ms that a sync does not end, and a spare loop only after 2 ms | The same rig, two runs each: the nodes' cores; write p50, ms | 1.78, 1.73; 10.8, 9.0 | 1.44, 1.41; 12.8, 9.9 | Not kept: three constants, which trade latency for CPU. A node that is short of CPU has long rounds anyway |

**The first helps only while a node's data fits its row cache,** which is three eighths of `--memory`. It does in this run, and will not in `full`. With one to three times that much data the cache also fills sooner, and a full cache warmed no successor: see the second run.
So a miss must still get cheaper, or leaders must move slowly.

### What the next run should collect
Each thread's time on and waiting for a core (`schedstat`), TCP segments, the buckets of the nodes' histograms, the planner's events, and 2 s of Go's execution trace at the start and during the moves.

## The second run: steady, until the join
`a8478513` added weights, credit that does not ratchet, and followers' rows. These were other machines, whose floor had a write p99 of 39 ms. Hosts took about 2 cores from each of two nodes.

| ms | Write p50 | Write p99 | Read p99 | Longest stall |
|---|---|---|---|---|
| The first 30 s | 21.8 | 86 | 33 | 618 |
| Before | 19.3 | 92 | 53 | 701 |
| **Until nine tenths had moved** | 25.6 | **4,489** | 795 | **11,101** |
| After | 14.4 | 52 | 34 | 415 |

**5,110 requests failed.** It was even after 119 s and 21,370 moves, with four nodes excused. Before the join nothing was refused. By the profiles a node then took 1.28 cores and not 1.73, and misses and warming 2% of that and not 30%.

1. **The verdict of a backlog cascaded.** Within 15 s of the join, eight old nodes lost all their weight, each by "10 of its 19 peers". Eight of the 19 were the newcomers, which had no late commits and each other to compare with.
   The nodes that were left led up to 3,700 ranges, and each of nine then made up to 100 campaigns a second for 40 s.
2. **Heirs were cold again.** Misses rose from about 85 s on, and the profiles of the moves have no warming, so the row caches had filled. Heirs spent 0.2 to 0.4 cores on misses. Followers' rows had brought that forward.
3. **The moves did not back off.** Each old node lost 25 replicas a second throughout.

Two traces of one second had the loops running, as far as Go knew, for most of their time. On the busier node they waited for locks for 13% of it, and for a processor for 14%. So most of the wait is the kernel's or the host's. These kernels keep no `schedstat`.

| Change | Why |
|---|---|
| The planner counts accusers by their replicas too, and backlogs take the weight of a tenth of the nodes at most, or two (`06ec3e27`) | Newcomers do not convict, and a verdict cannot cascade. A third sick node waits for the rule for gross lateness, or is shunned |
| A node that most peers find slow accuses no more of them, and "most" goes by shared ranges too (`ebc781fe`) | Slow nodes do not depose each other in turn |
| A full row cache still warms a successor, if it could hold a third of the node's data | Such a cache is full of followers' rows and replaced ones |

**Only unit tests show these three at work.** The simulator's scene of a growth does not make the storm: 16 seeds ran alike with and without the second.

## The question for the third run
The second run tipped over at the join, when newcomers helped to call eight of twelve nodes slow. The simulator does not show that. **Does the growth hold once they cannot?**

## The third and fourth runs: it holds
Both ran on one new set of machines, one after the other, each from empty directories with a new seed and its own floor. No answer was wrong. Times are in ms.

| | `a8478513`, the second | `ebc781fe` | `1ce92a9e` | Limit |
|---|---|---|---|---|
| The floor's write p99, by load machine | 30, 33, 33, 39 | 14, 15, 15, **39** | 14, 14, 18, 18.6 | |
| Write p99: the first 30 s; before | 86; 92 | 28; 35 | 35; 31 | |
| **Write p99 during** | 4,489 | **43.5** | **37.1** | |
| That over the worst load machine's floor | 116 | 1.11 | 2.00 | 2 |
| That over the median one's | 136 | 2.8 | 2.3 | |
| Read p99 during; the worst floor | 795; 29 | 13.2; 34.5 | 15.0; 14.2 | 1.5 times |
| Failed; refused | 5,110; 915,059 | 0; 0 | 0; 0 | 0; 0 |
| The slowest write | 10,000 | 283 | 244 | 1,000 |
| Called slow | 14 | 3 | 5 | 5 |
| Moves over the least | 1.02 | 1.02 | 1.00 | 1.05 |
| Until even, s | 119 | 72 | **70, but it did not stay so** in 4 minutes | 120 |

**What this does not show.**
- **These machines were better.** Their floor was half that of the second run's, so the gain is not that of the fixes alone. The second run's build was not repeated on them.
- The third run's 1.11 is owed to one load machine that was noisy during the floor, and not afterwards. The fair figure for both runs is 2 to 3 times the floor.
- The floor's linger of 2 ms was the best of three on the first run's machines, and only a scatter of 4 was tried. A better floor would make these ratios worse.
- The first three runs took CPU profiles as they went.

**Why the fourth did not stay even.** *Wrong guess:* that a lowered weight kept its peers above their shares. The statuses show something else. The growth had moved whole copysets, so the eight new nodes had next to no range in common
with the twelve old. The hot range's leader was new, and shed 690 leaders. The planner and the benchmark both expected all 19 others to share those, but only seven could get them, and led 974 against 875. See [weights](../decisions/weights.md#islands-and-noise).

## The question for the fifth run
A node of `quarter` has 2.5 GB, which fit its row cache. One of `full` has 11 GB, and its ranges are 4.5 times as large. **Does the growth hold with that much data on each node, and what do misses and moves cost then?**
The same 20 machines with 45 GB answer that, for a fifth of the cost of `full`.

## The fifth run: overloaded from the start
`a6d7991e` with 45 GB, on noisy machines: the floor's write p99 was 37, 53, 67 and 70 ms by load machine. One load machine's p99 was 400 to 1,200 ms before the join, whenever it kept up at all. Nodes refused writes.
The run was stopped 135 s into the growth, with about a third moved and before its answers had been checked to the end. New nodes had taken in 20 MB/s each.

| Share of the old nodes' 2.2 cores | Before the join | Late in the run |
|---|---|---|
| **Reads that missed the row cache** | **49%** | 45% |
| Of all CPU: fetching their values through Pebble's cache; their `pread` and the others' | 17%; 8% | 14%; 7% |
| The loops | 20% | 19% |
| Flushes and compactions | 10% | 10% |
| Clients' connections | 7% | 8% |

One node made 8,200 reads of files a second, so a miss cost about 100 µs. Its threads waited for a core for 12.8 s in every second. The loops, as two among those, synced only 62 times a second.
**So `quarter` passing says little about `full`.** The cache and the cost of a miss decide that.

## The question for the sixth run
The row cache has over half of the memory and prefers the ranges that a node leads, values pass Pebble's cache by, and small snapshots share an ingestion. **Does the growth hold with 45 GB then?**

## The sixth run: leaders thrash
`dfc594d7` with 45 GB. The floor's write p99 was 24 to 28 ms. The load kept up, and the cluster was even after about 160 s, with 21,099 moves. But one load machine's write p99 was 300 to 800 ms until then, and nodes refused writes.
The run was stopped 40 s later, before its answers had been checked to the end.

Old nodes took 2.2 cores, and their writes 50 to 200 ms on average. New nodes, which cache what they receive, led as many ranges in the end on 1.2 cores, with writes of 4 ms. **So the cost was that of cold leaders,** which three things kept making:

| Cause | Seen | Change |
|---|---|---|
| Near its limit any node is 200 to 800 ms behind for a second or two. That counted as a backlog, and took all its leaders | 20 verdicts, and about eight shunnings besides. Nodes led from 0 to 3,250 ranges, and 30% of reads missed | Without room among its peers, a backlog must last, and takes a quarter at a time |
| In an overload leaders stayed where they had fallen | Four nodes led 2,000 for minutes, beside nodes that led 1,100 and had room | A node without room passes leaders to one with |
| **The first three nodes shared 79% of their ranges.** When two shed, the third got all | 3,190 leaders on one node. Reproduced with 12 processes. It also explains the first run's "four nodes" | A source prefers ranges that it shares with a heavy peer, and waits for those: 35% at most. In larger clusters the model gives 41%, from 60% |

We infer that the first node, which led every range, had its docket full, so that the other two could move only ranges whose leader had left. The planner's model does not show that at 12 nodes.

## The question for the seventh run
A miss now takes one lookup and one read, leaders keep still near the limit, and links have states. **Does that hold with 45 GB?**

## The seventh run: the weights ran away
`8e253f8b` with 45 GB, on quiet machines: the floor's write p99 was 16 to 20 ms. For 20 s nodes took 1.5 cores, and writes about 12 ms. Then two were briefly behind, and lost all their leaders.
Their heirs were now grossly late, beside peers that led nothing. That rule had no limit, as the second run's notes had said. Within two minutes nearly every old node had a lowered weight, some led 3,800 ranges, and the load no longer kept up.
The run was stopped after 270 s, before its answers had been checked to the end.

*Wrong guess:* that the sixth run had been a general overload. Calling it one had only been holding this rule back. With cheaper misses "most nodes have room" stayed true throughout, because the relieved ones had.
Now one budget covers every cause, and a weight falls at once only among peers that are under 6 ms behind or not busy. A model with that feedback ran away by the old rules, and does not by the new.

## The question for the eighth run
**Does it hold with 45 GB once weights cannot run away?**

## The eighth run: it holds until the join
`6dc07b53` with 45 GB. (A first start on these machines had the wrong build, and was stopped during its preload.) The floor's write p99 was 30, 31, 41 and 318 ms. Hosts took 2.2 cores from one node, and 0.7 to 1.7 from two more.
Two nodes lost their weight. The other ten led 1,830 ranges each, warmed their caches in 100 s, and then took 1.4 cores. One load machine's write p99 was mostly 40 to 90 ms.

From the join on, weights fell in turn again, and p99 was 70 to 440 ms. The budget had an exception for peers that are "not even busy". Near their limit, loops are often busy for under three quarters of the time, so it applied.
**How busy the loops are says nothing about room.** Both the exception and "at once" now go by the peers' delay alone. The run was stopped 100 s into the growth.

## The question for the ninth run
**Does it hold through the join without that exception?**

## The ninth run: relief too slow
`90db7e94` with 45 GB. The floor's write p99 was 28 to 40 ms. No weight ran away, no answer was wrong, and all data was read back. But **242,449 requests failed,** from the cold start on, and write p99 over the whole run was about 255 ms.
It was first even after about 220 s, and did not stay so.

The load prints each second's p99 without the requests that still wait. That showed 45 to 640 ms here, so **the figures of the fifth to eighth runs, which come from those lines, flatter them.** Their failures were not counted.

| Cause | Seen | Change |
|---|---|---|
| A partly lowered weight went through ordinary transfers, which wait for the heir's cache | A node stayed about 450 ms behind for 25 s, and gave up 8 to 14 leaders a second. Its clients' credit was 6% | While it is far behind, its excess goes without that wait |
| Moves slowed down for any voter that was 25 ms late | That held 71% of the time: 11 ranges a second into a node. Sending them was 1.8% of the old nodes' CPU | They yield only from 100 ms, and for a quarter of the time at most |

## The question for the tenth run
**What does `quarter` itself, with 10 GB, give after these changes?** It runs on the ninth run's machines.

## The tenth run: `quarter` on very bad hosts
`1350f311`. By then hosts took 0.5 to 2.4 cores from over half of the nodes, and the floor's write p99 was 62 to 77 ms.

| ms | Write p50 | Write p99 | Read p99 | Longest stall |
|---|---|---|---|---|
| The first 30 s | 20.5 | 1,245 | 91 | 6,083 |
| Before | 25.3 | 1,221 | 187 | 7,256 |
| **Until nine tenths had moved** | 23.6 | **346, or 5.2 times the floor** | 87 | 5,940 |
| After | 18.8 | 128 | 54 | 986 |

**165 requests failed,** and 226,086 attempts were refused. No answer was wrong. It was even after 141 s and 20,987 moves, and nodes were called slow 12 times. Five old nodes were far behind by turns, and the budget covers two.
The others took 1.4 cores and 15 ms for a write, so a larger budget might have helped here. The eighth run's heirs looked the same just before they fell, so it stays.

## The question for the eleventh and twelfth runs
**On other machines, what do `quarter` and its form with 45 GB give with prompt relief and the faster pace?**

## The eleventh and twelfth runs: both hold
`b7fb4404`, one after the other on new machines, each from empty directories with its own floor. Hosts took up to a core from several nodes, and 1.7 from one. No answer was wrong. Times are in ms.

| | [10 GB](../../docs/results/quarter-b7fb4404.json) | [45 GB](../../docs/results/quarter-45gb-b7fb4404.json) | Limit |
|---|---|---|---|
| The floor's write p99, by load machine | 18.5, 19.2, 23.2, 23.8 | 38, 40, 40, 41 | |
| Write p99: the first 30 s; before | 41.5; 30.7 | 270; 76 | |
| **Write p99 during; over the median floor** | **38.9; 1.83** | 80.9; **2.04** | 2 |
| Read p99 during; over the median floor | 21; 1.4 | 20.7; 0.8 | 1.5 |
| Failed; refused | 0; 0 | 0; **201,234** | 0; 0 |
| The slowest request | **1,188** | **4,555** | 1,000 |
| Called slow | 3 | **11** | 5 |
| Until even, s | 106 | **Never in 300.** The moves ended after about 165 | 120, or 240 for `full` |

The floor again had only a linger of 2 ms and a scatter of 4. The benchmark's rule for leaders has been made stricter since, and these runs were not judged again.

**What is left.**
- **The new nodes are an island.** With 45 GB one of the eight was slow and one led the hot range, so the other six led 1,127 ranges against the old nodes' 878. The planner calls that even, since no leader can pass. The benchmark does not.
  A growth should keep some copysets that join old and new nodes.
- **The hot range goes to a weak node,** and stays there, since a node that leads little else does not look late. Its p99 was over 330 ms during the moves in both runs.
- **A bulk load lowers weights,** so the load begins on leaders that have just moved, and whose caches are cold.

## The question for runs 13 to 15
**What does this release give in three runs of `quarter`, beside a better floor?** `flood` and `deep` run beside them, since their caps need machines of their own.

## Runs 13 to 18
Three sets of machines ran `6e25dc8c` side by side, and then `a3f5d5c5`, to see whether the changes between them had made [`full`](full-on-four-cores.md) worse. They had not made this worse.
The floor had a linger of 4 ms, and ran once. Several load machines were late themselves, by seconds in the third set. No answer was wrong.

| ms | The first set | The second | The third |
|---|---|---|---|
| The floor's write p99, of the median load machine | 57 | 34 | 80 |
| `6e25dc8c`: write p99 during; failed | 105; 1 | 96; 22,548 | 182; 0 |
| `a3f5d5c5`: the same | 203; 0 | 108; 76,874 | 6,062; 8 |

The second set's failures began on the hot range, during the moves. With `6e25dc8c`, the first two sets never stayed even, since the new nodes were an island.
