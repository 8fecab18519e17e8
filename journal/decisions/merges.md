# Small ranges merge

## The problem
Ranges only split. In an independent check, keys that expired in order left 289 of 340 ranges empty within two minutes. A scan behind 30,000 empty ranges was refused, and a growth has to move them all.

A merge cannot be a change of descriptors alone. Neighbours are on different nodes and in different spaces of the engine, and each range has its own clock and marker, which are inside its stored values.
So a merge copies, and only ranges that are small enough for one log entry merge.

## The options
| Option | For | Against |
|---|---|---|
| Bring both onto the same nodes, and join them in place | Any size | Three moves first, and every value with a deadline rewritten. Not built |
| The left range keeps its ID, and widens | One range ends and not two, and the left one may be large and busy | This was the plan. It was given up on paper, for the reasons below |
| **Both end, and a new range is born from an entry of the left one** | A range's span still only shrinks, so nothing that rests on that changes | Both must be small and idle. An election. Two tombstones |

Three things rest on a span that never grows:
- `Moved` speaks for every attempt of a write, since the key never comes back. If it could, a delayed attempt would apply in the left range after the retry had applied in the right one.
- A watch is a range's ID and an index of its log. A key that left, was written and came back would pass for untouched.
- After a split, the parts share a space. A lagging replica of the right range would write under the widened left one.

## What follows from it
**Maps need a proof that a range has ended.** Recoveries had one: a later number in the upper half of the generation. Merges share it, as *eras*. A client of 0.2.0 takes an era for a recovery, and drops the old routes without knowing of merges.
The keys of one range can go through a million merges between two recoveries. Then they merge no more.

**Only pairs are carried.** The plan carried deadlines too. Instead, a range with a key that expires, an intent or a commit record waits, which the usual case, a range that expiry has emptied, does not mind.
Sessions are left behind as well. A range waits until it has none, but safety does not rest on that: the tombstone keeps when they were last used, and sends only younger writes on.

**A frozen range never thaws by a timeout.** So it depends on its left neighbour for a few commits, which is a new exception to the promise that a range with a majority answers. It asks first, and freezes only if both have all their voters caught up.

**No flapping, and no undoing.** A merged range has at most a quarter of `range-size`, and half the reads at which it would split. A boundary lasts an hour if load made it, and a day if it was asked for.
That day also keeps the benchmarks' empty ranges. 0.2.0 did not record why it split, so nothing merges for a day after the upgrade. Each move under way takes the place of one of the 16 merges that a round may order, so a growth stops them.

## What the simulator found
`TestMerges` draws merges without the waits above into the plain, disaster, old-disk and transaction runs, each with three replicas, five, and lagging voters. Each rule of [the protocol](../../docs/internals/protocol.md#a-merge) has a kept bug and a script.

| Found | Fix |
|---|---|
| The merged range's birth removed the right range's replica before that had applied its end, so its tombstone could answer no retry | A replaced replica has a second to apply it |
| A replica that had lost its data waited for ever for a range that had ended | It asks round the cluster, and a tombstone answers |
| The same, when it was the range's only replica and had yet to write its tombstone (1 of 1,800 seeds) | It reads the end of its own log |
| A voter that lacked the merged range threw away a snapshot from before a split, since it had been removed from the first part meanwhile, or its log had skipped ahead (2 of 5,500) | It is kept, as it would be by a start. A missed split could do the same |
| The planner went on counting an ended range as unavailable (4 of 1,800) | Forgetting a range undoes every count |

In the last 3,900 runs no write was lost or applied twice, and no read was stale. Many small ranges also showed that some checks named a range by a key which a split had taken from it.

## On real processes
Four nodes with `range-size` 1MiB took about 650 puts a second of ordered keys that lived for 15 s, from the Go client of 0.2.0.

| Seconds | 20 | 40 | 60 | 80 | 100 | 140 | 180 | 240 |
|---|---|---|---|---|---|---|---|---|
| Ranges | 54 | 107 | 159 | 205 | 220 | 229 | 214 | 214 |

At the rate of the first minute there would have been 636. The plateau is the minute and more for which a range keeps its sessions. None of 156,515 puts and 94,556 reads failed or was wrong, and no look at the status found a range unavailable.
The slowest read of each 20 s was 11 to 15 ms before merges began, and 27 to 118 ms afterwards, on a crowded machine.

In a second run, 2,500 ranges that expiry had emptied of all but 200 keys became 2 within 40 s, while a fifth node joined. Five backups and five runs of `verify` among those merges all succeeded, and `DBSIZE` was exact each time. The slowest read took 36 ms.

A test with 4,000-byte values found an empty range that never merged. Its size was still put at 32 KB, since it took 17 changes to call for a scan. Fewer do now, if they may have freed 4 KiB.

## What it costs, and what is left
- About 1,600 lines of the product.
- Each merge leaves a tombstone for ever on each node of the two ranges, as a move does.
- A small range between two large ones stays. So does one with a single key that has a long time to live.
- While merges go on, `status` is seldom even, since some node has data to delete.
- A recovery's replay of a log does not make a merged range. That matters only if all its copies are lost, and the files that were kept are from before its birth.
- It has not run on many machines, or with more than 2,500 ranges merging.
