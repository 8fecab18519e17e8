# Crowded ranges count against health, and zones' names are checked

## Crowded ranges
**The problem.** Nine nodes ran in three zones. One zone was away for longer than `dead-after`, so all 128 ranges were rebuilt in two. Five seconds after it had returned, `wait` returned and `status` said healthy.
An independent check then stopped the next zone, and 64 ranges were down. The moves that would have mended it were shown as balancing.

| Question | Options | Chosen |
|---|---|---|
| What to count | The planner's existing count, of where replicas are going; or the voters as they are | The voters, and the worse of the two sets in a joint change. The old count falls when a move is scheduled, which may be hours before it ends |
| Against what | The number of zones; or the limit that the planner works to | The limit. Where zones are too unequal no move will ever come, and `wait` would hang. That case is a warning in `status` |
| Their priority | A repair's in everything; or only at the receiver | The move carries a repair's, and goes before drains. But it leaves the reserves of windows and disks to ranges that are short of a copy, and is cancelled if its own range loses one |
| `moves pause` | Ignored, as by repairs; or obeyed | Obeyed. It was first built the other way, and two tests objected with reason: a mistyped zone would start moves that nobody could stop |

A returning zone counts only once its nodes have registered again, a moment after they report. Meanwhile the status is not settled, or `wait` could return just then.

**Result.** In the same run `wait` returned after 39 s, with no range crowded, and the loss of the next zone took none down. None of 77,316 checked operations failed.
**Cost.** `wait` takes as long as those copies: hours, for terabytes. A replica that `drover move` puts in a crowded zone is moved on at once, and not after 30 s.

## Names
**The problem.** A fourth node in zone `a` was started with `"a "`, or with no zone. That made a fourth zone, and the loss of `a` took 30 of 60 ranges down in a cluster that was called healthy.

| Option | Outcome |
|---|---|
| Hold such a node empty | It runs, and looks like a slow growth. It also cannot serve for a cluster that is introducing zones, where the nodes without one hold all the data |
| Refuse every such node | An existing cluster could not restart, and a lost variable would cost a range a voter |
| **Refuse a new store, keep the listed zone for a known one, and accept what is listed already** | Chosen |

`init` checks the founders against each other, since the first of them is compared with nobody when it registers.
The planner also compares names without case or surrounding space, which mends existing clusters. Four nodes of 0.2.0 in `a`, `b`, `c` and `"a "` or `A` were upgraded one at a time, and then lost both nodes of `a` with no range down.
With `""` or a tab in the name they upgraded too, and the first got a warning. Nodes without a zone make no range count as crowded, since they need not fail together.

**Cost.** Zones cannot be taken away again, only given one name. A cluster that meant `a` and `A` as two zones has one.
