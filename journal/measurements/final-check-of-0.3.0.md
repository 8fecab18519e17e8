# Every scenario of the check from outside, on 0.3.0

An independent check, by someone who wrote none of the code and judged by the documents and the program alone. [Earlier runs](independent-check-of-0.3.0.md) are recorded apart.

## What changed in the check
[The list](../../tools/check/promises.md) has 86 promises, of which D65 to D71 are new. No old one was weakened. There are 126 scenarios, of which seven are new.

| Scenario | What was wrong with it | What it does in its place |
|---|---|---|
| `slow-two` | It demanded that a node which is still marked slow has its share of leaders when `wait --even` returns. The documents leave such a node out, and did so in 0.2.0, before there were weights | At that moment each slow node must be named, and the others even. All must then be even, within the same 90 s |
| `moves-needs-snapshot`, `moves-needs-snapshots` | **They passed without meeting their fault.** They killed the second node once the first was ready, and `/readyz` has come to wait for the snapshots. The first also wrote too little to pass the log | The kill comes as soon as the node runs, 1,150 MiB are written, and a large snapshot must arrive after the kill. The same 5 s. The old order of events is kept as `moves-ready` |
| `disk-old-majority` | It waited for `/readyz` on a node that had restarted while no other member ran. That is promised to fail, so the scenario gave up before it had brought the majority back | That node must be ready once the majority is back. The faults and limits are the same |

The first trials of three new scenarios failed by their own fault. `transactions-watch` and both `log-only-` wrote one value twice to a key, which the model of registers does not allow.
In the record of the first, all 2,242 watched keys ended with their last write. The other two also waited for `/readyz` on a node that was behind, and wrote too little for it to need a snapshot.
That last mistake showed [a real silence](../bugs/majority-waits-for-a-backlog.md).
