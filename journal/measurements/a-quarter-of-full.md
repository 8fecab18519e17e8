# A quarter of `full`, with its data

## The question
[`full` fails](where-the-time-goes.md) before anything moves, and `quarter` nearly holds. A node has the same requests in both, but 4.5 times the data in `full`.

**Which of these overloads the old nodes: the data itself, the leaders that weights move, the warming of caches for those, or the loops' waits for a core?**

One machine cannot say, as no host takes its cores and its packets are nearly free. The smallest cluster with the peers, load and data of a node in `full` is 12 → 20 with 45 GB, and four load machines.

## The answer: the data, on machines whose hosts take much of them
Twelve machines with 45 GB fail as `full` does, so later trials need no more. No setting that we tried ended that, and **`full` was therefore not run again.**
All trials used the same twelve AMD EPYC machines with `--memory 8GiB`. At any time hosts took 1 to 2.5 of the 4 cores from two to four of them, and which ones changed within a minute. They took up to 60% of a load machine.
The floor's write p99 was 58 to 74 ms at the start and 93 to 109 at the end, where earlier draws had 19 to 58.

| Trial | What it had | Result |
|---|---|---|
| 1 | Pebble. Precedence and two rules for weights, by turns | The profiles below. Its loads were killed, so it has no counts |
| 2 | Shelves, with precedence | In its third and fourth minutes the mean node took 1.7 cores. On Pebble that was 1.8 at the same age, and 2.2 once files were being rewritten. No counts either |
| 3 | Pebble, with precedence and [more dead values](../decisions/dead-values-while-busy.md). Two rules for weights by turns, and then the growth | **23.8 million of about 348 million requests failed,** 8.5 million of them dropped by the load. The moves took about 240 s. No answer was wrong, and all was read back |
| 4 | The same without a growth, with [precedence](../decisions/loops-go-first.md) by turns, and nine load machines | **9.9 million of about 135 million failed.** No answer was wrong, and all was read back |

## Where a node's CPU goes
Six nodes of trial 1 after five minutes. They had taken over from weak nodes, and so had about 2,100 leaders and 52,000 requests a second, where a fair share is 1,458 and 40,000. A machine had 2.3 cores in the node, 0.6 in the network's tunnel, 0.2 in the kernel's threads, 0.3 stolen and 0.5 idle.

| Part | Cores | In `quarter`, with 10 GB |
|---|---|---|
| The loops | 0.59 | 0.56 |
| Pebble's writes: the committer, flushes, compactions, rewrites, and removing files | 0.60 | 0.34 |
| Reads that miss the cache, 7,000 of files a second | 0.35 | 0.03 |
| Warming caches | 0.13 | 0 |
| Clients' sockets, and reads from memory | 0.24 | 0.23 |
| Go's scheduler and collector, and the rest | 0.14 | 0.13 |

So storage takes 0.7 cores more, on a machine that has about 2.4 to give. A node leads 3.75 GB and caches 4.8, so it misses as soon as it takes a fifth more leaders, or any that are new to it.
The hot range's two followers are as short as its leader, and only the leader is relieved for it.
During the growth an old node still took 2.3 cores with 1,200 leaders. Its compactions rose from 5 to 20 MB/s, and warming took 0.2 cores until well after the last move.

## Weights are not the cause
| Rule | Result |
|---|---|
| None, but for stuck nodes | Write p99 about 350 ms, as with weights. The weak nodes' own ranges then set it |
| A weight rises over 60 s, and only while its node is within 1.25 times its peers' delay | Seven of twelve nodes were lowered at once, four of them on sound hosts |
| That, and near the limit all lost weight together is at most that of two nodes (`b3aee41a`, `6cb9c42d`) | On shelves leaders moved a third less, but write p99 was 320 ms against 150, after a restart and with more stolen. In turns of 90 s on Pebble it had 234 and 389 ms, and today's rule 279 and 135. Hosts took 0.58 and 0.65 cores in its turns, and 0.61 and 0.34 in the others |

The third was reverted: it never showed a gain, and it left nodes 600 ms behind without relief. All these p99s were read while the load ran, and so are too low.

## What stands in the way
A node needs about 0.7 cores less. Shelves saved 0.1 to 0.5 here, and are not the default. Replication by frames from a flat table would take from the loops' 0.6, and is not built.
A build that no longer exists had shelves as the default, cheaper calm replicas and precedence. Its `quarter` failed nothing, and an earlier form without precedence still failed 5.5% of `full`. That is from notes, and cannot be repeated.

## Wrong guesses and mistakes
- *Swinging weights feed the overload.* They move many leaders, but without them it was no better.
- *The load's line for the last second shows failures.* It counts a request in the second in which it was due, so one that fails 10 s later is never in that line, and nor is one that is merely slow. We read "none failed" for half an hour while millions did. Only the final record counts.
- One trial of weights was void. Three nodes were restarted with a build of another revision of formats, and the others refused them, as they should.
