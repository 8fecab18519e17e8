# What a snapshot of 2.6 MB waits for

**The problem.** In [the reference case on 80 machines](../measurements/full-on-six-cores.md) the moves took 170 s, and their links need 45. A new node took in 24 snapshots a second.

## What the real runs show
Until nine tenths had moved, every new node had all 8 of its slots in use, and 20 to 30 offers waiting. So neither the planner nor the steps of a move held it back, and a snapshot held its slot for 320 ms.

**The last tenth was the nodes that never gained haste.** A start cost one unit of the 38 a second, and one more for each 2.1 MB. That is 17 snapshots a second, or 154 s for a share, and the last nodes ended at 156 s.
Haste is given up at any lasting rise of the delay, so a node with a noisy host or the hot range stays there. The old nodes cannot finish without it.
On quiet hosts, 12 → 20, most nodes took 36 a second, held there by their slots, and ended at 70 s. The leader of the hot range ended at 100.

The 1,680 moves beyond the least all came after the growth, within 14 s. The bytes were even by then, so we take them for the planner giving up thin copysets. That was not traced, and is not changed.

## Where a slot's time went
Means in ms, at the receiver, from marks that were not committed. Three nodes grew to four with 500 ranges, on five cores and a disk that other work kept busy. Each row is one run, and the disk was quietest in the second.
This kernel has no netem, so round trips were those of loopback on crowded cores.

| Build | A second | For a start | Admission | First chunk | The stream | Writing the table | For five others | Commit | Install |
|---|---|---|---|---|---|---|---|---|---|
| Before | 22.9 | 78 | 4 | 21 | 75 | 42 | 99 | 34 | 4 |
| With [unread snapshots](unread-snapshots.md) | 22.6 | 157 | 2 | 12 | 45 | 23 | 99 | 16 | 2 |
| **Now** | 31.7 | 14 | 5 | 26 | 121 | 80 | 73, with no slot | 69, with no slot | 6 |

For a third of its time a snapshot was whole, and waited to share a commit. Cheaper steps gained nothing, since the wait for a start grew by as much. What is left is the steady 80 MB a second.

## The change
1. **A snapshot that is whole lets the next stream run.** It holds no memory by then. At most 24 are under way in all.
2. **Bytes no longer count against starts.** They have a budget of their own. The slowest node now takes 31 such snapshots a second, or 85 s for its share. Ranges of 0.6 MB begin at 38 a second, and not 30. Large ones never paid.

| Not chosen | Why |
|---|---|
| More slots | They hold memory and views, and would still spend a third of their time waiting for each other |
| Commit each at once | [Each commit is three syncs beside the log's](small-moves.md) |
| Write the tables of several at once | Each open table puts a slice ahead of the log's sync |
| A haste that is slower to give up | It is what guards the clients. The pace beneath it has to be enough by itself |

## On an idle machine
`bench grow --nodes 3 --to 4 --ranges 600 --bytes 1560MB --writes 15000 --reads 60000 --hot 0 --before 10s --hold 1s` on 32 cores, in turns. The new build has unread snapshots too. No request failed.

| | Before | Now |
|---|---|---|
| Until even, s | 17.8, 10.8, 10.8 | 10.3, 9.3, 9.5 |
| Write p99 before, ms | 6.1, 3.4, 3.7 | 4.0, 3.4, 4.3 |
| Write p99 during, ms | 9.2, 4.5, 4.2 | 4.5, 4.2, 5.9 |

Haste does most of the work there, and the gain is for nodes that get none: the first run's. The p99 differs by less than the runs do.

## On cloud machines, where it went too fast
12 → 20 machines of 4 cores with 45 GB, one run each, on different hosts. Other changes came in between. No request failed.

| | `c0f38f00` | `8bedc8d5`, with both changes |
|---|---|---|
| Snapshots a second into the mean new node; its cores | 36; 1.5 | 48; 1.6 |
| Fresh pages for tables and rows, CPU seconds in four new nodes' profiles | 38.5 | 25.0, for two fifths more bytes |
| Nine tenths had moved; all, s | 75; 100 | 58; 94 |
| Write p99 before; until nine tenths had moved, ms | 36.6; 29.7 | 40.2; 46.3 |
| The median second's, ms | 25.0; 26.4 | 29.4; **37.9** |
| The hot range's, until then, ms | 191 | **557** |

*Wrong guess:* that haste would keep the pace harmless once the slots no longer held it down. It took nodes to 58 a second with 0.7 cores idle, and the slowest writes paid.
That gained next to nothing, since the last node ends a growth. It had 0.6 cores idle, a host that took 0.3, and all its slots in use, and took 20 to 39 a second.

So haste now stops at half of the bytes that the cores allow. On 4 cores that is 100 MB a second, or 38 such snapshots: about the first run's pace, but from the start and for every node.
**That has run only in a unit test.** Lowering the bytes for each core would have slowed large ranges too.

## What is left
- The hot range moves first, and its writes took up to 1.4 s for the first five seconds, against 0.35 s for two in the first run. We suspect its new nodes, whose memory is all untouched. It was not traced.
- A new leader sends a range on through Pebble's block cache, whose fresh pages are 5% of its CPU. The heap's are another 5%.
- Neither run was even when its moves ended. A node that was called slow, and the leader of the hot range, kept the leaders shifting for 25 s and for over 70.
