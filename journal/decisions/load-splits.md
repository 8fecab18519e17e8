# Splitting for load only where that divides it

**The problem.** Under time-ordered inserts, an independent check saw 30 splits for load a minute. None relieved anything, and `even` flapped.

**The cause.** The leader took the median key of one 2 s sample, and split there if it left a quarter of the next sample on each side. Pure inserts never pass that test. Inserts with
reads of the last few seconds do, and seconds later the left part is cold and the right part as busy as ever.

## Options
- **Wait longer for every split.** A new cluster with one range would take minutes to spread a benchmark over its nodes.
- **Never split a range whose greatest key grows.** That misses keys that descend, and a tail in the middle of a range. It would also never part two tails, which is worth doing.
- **Kept: ask whether the requests move.** If over a sixteenth of a sample falls between two neighbouring keys of an earlier one, they do. The key must then divide two samples 30 s apart alike, within
  a tenth. Otherwise 4 s is enough, so an ordinary split takes as long as it did. Samples have 256 keys, not 64, and any key of the first may be chosen, not only its median.

Only the last was built. It is the pure package `loadsplit`, whose test has eleven kinds of traffic. Inserts with reads of the last minute are never split, and inserts with reads of the last hour are.

The left part of a split used to keep half of the old rate, which took over 10 s to decay. Its first period now replaces that guess.

## On real nodes
Six nodes on one cloud VM, with 119 empty ranges. For 120 s the last range took 4,000 ordered inserts of 500 bytes a second, and 12,000 reads of the last 10 s. `status` was asked twice a second. One run each.

| | `7da2abb` | `c18377b` | `c18377b`, `range-size` 32 MiB |
|---|---|---|---|
| Splits for load | 11 | 0 | 0 |
| Splits for size | 0 | 0 | 13 |
| Spells of being uneven | 9 | 0 | 8 |
| Answers that said uneven | 46% | 0% | 44% |
| Replicas on a node at the end | 64 to 67 | 60 | 66 to 67 |
| MiB on a node at the end | 88 to 164 | 0 to 232, one range | 96 to 138 |

**A tail that splits by size still needs moves,** because every part is born on the same three nodes, and a cluster is not even while a replica moves. In the last column one range is a sixth of a node's data, and
a new one comes every 9 s. A larger cluster batches those moves: in the model, with 1,200 ranges and 10 MB of inserts a second, 93 splits in 20 min took 114 moves in 2 spells, and no node was ever off its share.

The tail's requests stay on one node, and are [left out of "even"](even-requests.md) if they are over half of its share.
