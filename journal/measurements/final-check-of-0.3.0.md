# Every scenario of the check from outside, on 0.3.0

An independent check, by someone who wrote none of the code and judged by the documents and the program alone. [Earlier runs](independent-check-of-0.3.0.md) are recorded apart.

## What changed in the check
[The list](../../tools/check/promises.md) has 86 promises, of which D65 to D71 are new. No old one was weakened. There are 127 scenarios, of which eight are new.

| Scenario | What was wrong with it | What it does in its place |
|---|---|---|
| `slow-two` | It demanded that a node which is still marked slow has its share of leaders when `wait --even` returns. The documents leave such a node out, and did so in 0.2.0, before there were weights | At that moment each slow node must be named, and the others even. All must then be even, within the same 90 s |
| `moves-needs-snapshot`, `moves-needs-snapshots` | **They passed without meeting their fault.** They killed the second node once the first was ready, and `/readyz` has come to wait for the snapshots. The first also wrote too little to pass the log | The kill comes as soon as the node runs, 1,150 MiB are written, and a large snapshot must arrive after the kill. The same 5 s. The old order of events is kept as `moves-ready` |
| `disk-old-majority` | It waited for `/readyz` on a node that had restarted while no other member ran. That is promised to fail, so the scenario gave up before it had brought the majority back | That node must be ready once the majority is back. The faults and limits are the same |

The first trials of three new scenarios failed by their own fault. `transactions-watch` and both `log-only-` wrote one value twice to a key, which the model of registers does not allow.
In the record of the first, all 2,242 watched keys ended with their last write. The other two also waited for `/readyz` on a node that was behind, and wrote too little for it to need a snapshot.
That last mistake showed [a real silence](../bugs/majority-waits-for-a-backlog.md).

`pipeline-ranges` was added because `ffedd0e2` loosened an invariant of the Redis port's tests: a `RANGE` may start before an earlier one of its keys has finished.
That invariant alone is weaker than the old one. What the old one protected, that a connection never sees a key go back, is checked by that commit's new tests, and by this scenario under faults.

## The first round
Seed 4102, with 0.2.0 as the old program and the data in memory. 93 scenarios ran at `3fdec324`, and the last 34 at `ef9e5a60`. Two or three ran at a time on six cores, which were 70 to 90% busy.
The six `overload-` scenarios, `slow-one`, `slow-two` and `slow-all` had four cores to themselves.

**All 127 ran. 123 passed, two had only expected failures, and two failed.** They recorded 41.3 million operations, with no wrong answer or lost write.
`disk-old-majority` counts as passed in its new form; its old form had failed, as above.

| Scenario | What happened | Cause |
|---|---|---|
| `log-far-behind` | **Failed:** a range was silent for 7.0 s | [A new open bug](../bugs/majority-waits-for-a-backlog.md). The link alone needs that long, and the checker's sleeps ended at most 15 ms late |
| `net-large-needed` | **Failed:** `wait --even` returned while a node that had had no fault led nothing | That node was marked slow 0.45 s after the check had seen no mark: its answers waited 3.9 ms and its peers' 1 ms, on shared cores. `status` named it as left out. The documents allow both, and the check does not. It was neither changed nor run again in this round |
| `disk-slow-election` | [Expected](../bugs/late-voter-needs-over-five-seconds.md): 6.5 and 6.6 s, with large packets lost | With the third node killed, flushes of 200 to 300 ms cost only 3.5 to 4.6 s |
| `net-needed-is-late` | [Expected](../bugs/late-voter-needs-over-five-seconds.md): 6.4 s | |

Three misses of the previous check did not recur on cores of their own. In `slow-one` and `slow-two` the slow nodes led nothing after 2.4 to 3.3 s. The longest gap of `overload-large-values` was 2.1 s.
`upgrade`, `upgrade-new-calls` and `recover-in-upgrade` passed. The first two take nodes from 0.2.0 and back under load.

## The second round, at `ed2a3d03`
Seed 7351, on the code as it was frozen for the release. Seven ran at a time on 16 cores, beside the whole of CI and other work, with a load of 75 to 240 on 32 cores.

**All 127 ran, once each. 121 passed, two had only expected failures, and four failed.** They recorded 39.9 million operations, with no wrong answer or lost write.
81 promises held, and five were broken: B4, D10, D15, D16 and D56. The three upgrades passed. None of the four failures was mended, or run again.

| Scenario | What happened | Cause |
|---|---|---|
| `clients-large-values` | **Failed:** a range with values of 1 MiB was silent for 6.5 s, amid moves, while one packet in 50 reset one node's connections. Its refusal was that another node "cannot reach a majority" | Not traced. Its cores were full, but the checker's sleeps ended at most 70 ms late, the run's other faults cost the usual 1.3 to 1.6 s, and only one range of 96 failed through Redis. So it counts as the program's. In the first round that fault cost 3.0 s |
| `slow-one` | **Failed:** a node that was stopped for half of the time kept its leaders for all 11 s. No call failed, and p99 was 13 ms | The program's. The previous victim was still marked slow, and a mildly slow node keeps its leaders meanwhile. The documents own up to that, and the previous check met it too |
| `grow-figures` | **Failed:** `status` said that 5.1% of the requests had moved, while the new node had no voter | The program's, and not traced. The load had fallen about 5 s before. Only the figure of progress is wrong |
| `overload-large-values` | **Failed:** a light client went 5.9 s without a confirmed new key in one range | Probably the machine, but not shown. Simulations shared its cores, a quarter fewer large values were written, and the checker stood still for up to 0.37 s. It has failed whenever its cores were shared, and took 2.1 s on its own |
| `log-far-behind` | [Expected](../bugs/majority-waits-for-a-backlog.md): 7.6 s | |
| `net-needed-is-late` | [Expected](../bugs/late-voter-needs-over-five-seconds.md): 5.2 s | |

## `tools/blockfault`
Every run passed, in both rounds. None had a wrong or unanswered key. The program takes no seed.

| Scenario | Power cuts at `3fdec324` | At `ed2a3d03` |
|---|---|---|
| `power` on ext4, xfs and btrfs | 32, 18 and 23 | 32, 20 and 25 |
| `power` with five nodes, amid moves | 19 | 22 |
| `failed-writes` | 13 | 17 |

`salvage-power`, `read-outage`, `log-rot`, `bad-sector` and `full` ran on ext4 alone, at `ef9e5a60` and at `ed2a3d03`.

## One line later, at `f4cbe28d`
One line of the program was removed as the second round ended. There was time only for `upgrade`, `faults-grow`, `faults-zombie`, `disk-old`, `transactions-power` and `moves-zombies`, with seed 9146,
and for `blockfault power` with five nodes. All passed. **The other 121 scenarios did not run on that commit.** [What no scenario checks](../../tools/check/README.md#not-checked) is listed with them.
