# A range's only replica waits for ever if it is damaged between a merge and its end

Status: open.

**Found by** the simulator: 1 of the 576 seeds of `TestMerges` at `4614214a`, `-replay 2000000000039 -copies`.

**How it shows.** "3m0s after the last fault, n1 is still in doubt". `status` counts one waiting replica, and no range as unavailable. No write is lost: the merged range has the keys.

**Cause.** A right range with one replica is frozen, and its left neighbour commits the `Merge`. The replica loses its data, and so its descriptor, before it logs `End`.
A waiting replica learns of its range's end from another node's tombstone, or from an entry of its own log that names the merged range (`readLogEnd`). It has neither, so it waits. After the next power cut its node cannot clear its doubt.

| Option | Why not, or not yet |
|---|---|
| Infer the end from the `Freeze` in its log, and a later range that starts where the left one did | The left range may have declined, split and merged again. That would bury a range that is alive, and hide its loss |
| `Merge` names the right range, and the left one's nodes write a tombstone for it, which `askAround` then finds | Likely right, and not built. It is a new format of an entry, and so waits for the cluster's version |

**Test.** The script `merge_ends_a_lone_replica_that_has_not_heard`. It fails alike at `88259ad7`, so 0.5.0 has the bug. On one node the same steps pass.
The gate let that one symptom of that one seed pass, until other changes redrew the seed. None of its seeds shows the bug now, and none is excused.
