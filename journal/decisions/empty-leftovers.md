# `recover` takes a leftover without a span's keys for no copy

**The problem.** An independent check lost three nodes of five amid moves, 16 times. In 3 of those the plan had a span "in n1 (0 B, and 0 log entries to replay); a LEFTOVER".
That was the range [as it was born](../bugs/recovery-from-an-old-copy-passes-for-a-loss.md). The span counted as rebuilt, its keys were gone, `--allow-empty` was not needed, and the summary said "0 became empty".
A span that is left unavailable gets all its keys back if a lost disk turns up. A rebuilt one does not.

| Option | Outcome |
|---|---|
| Go by the copy's size and the number of entries | Wrong both ways. The size is an estimate of the whole copy, and a part is born with a share of its parent's. A parent can have keys, and none in the dead span. Entries may write nothing |
| Ask for a flag before using any leftover | All kept files are leftovers, so each recovery after damage would need it, and scripts that follow the guide would break. Not built |
| Fall back on the next older copy | The newer one may be empty because its keys were deleted, and the older would bring them back. Not built |
| **Ask the leftover's node whether the span would get a key** | Chosen |

**How.** The node runs the rebuilding without its last step, and stops at the first key. Most copies have one at once, so only an empty one costs a replay of its logs.
The answer is for each stretch of keys, not for each copy. The plan and the outcome come from the same answer. A node of 0.2.0 cannot be asked, so there the size decides.

**Cost.** A span that really was empty needs `--allow-empty` if only a leftover of it survives, as when all its copies were damaged. An empty replica that its node had not given up still counts as a copy.
A leftover with old keys is used as before, and marked. An emptied span [keeps its leftover's transactions](../bugs/recover-drops-an-empty-leftovers-transactions.md).

**Evidence.** `TestRecoverTakesALeftoverWithoutTheKeysForNoCopy` has a parent with a key on the left of the split and none on the right, and fails without the change. 300 simulated disasters pass.
Three more losses of three real nodes lost nothing outside the listed spans. Two rebuilt a span from a leftover that had keys, and none met an empty one.
