# `recover --allow-empty` tore a transaction that had survived

**How it showed.** `TestDisastersAmidTransactions`, seed 250000000013: an acknowledged transaction kept one of its two writes, although its intent and its commit record had both survived. The lost key was in a listed span.

**Cause.** Commit records go with a range's first key. Bad blocks had cut the home into three stretches, and the first, from `k05` to `k05/`, held no key. Its copy was a leftover, and [a leftover without a span's keys counts as no copy](../decisions/empty-leftovers.md). So `--allow-empty` made that range from nothing, without the records, and it told the other range to abort. The reverse lost a write too: a leftover whose only content is the intent for a new key. The same code is in 0.4.0.

**A wrong guess.** The seed first failed with the new path of reads and the handing back of late transactions, so we suspected those. Neither has a part in the cause.

| Option | Outcome |
|---|---|
| Count an intent or a commit record as a key | A leftover of any age could then empty a span unasked, because of one old record. Not built |
| **Ask for `--allow-empty` as before, but make the range from the leftover** | Chosen. It has no key, so it brings only its clock and its transactions |

The job is that of any copy, so its format is unchanged. The node that drives the recovery must have the fix. A span that is reported as emptied may now get a key, from an intent that had committed.

**What is left.** If no copy of the home's first key can be read, the records are still dropped. The report names the keys of the intents that this may abort.

**Why our checks missed it.** The rule was tested with plain writes only. A drawn run needs an unresolved transaction, a home that survives only as a leftover, and no key in its first stretch.

**Tests.** `TestAnEmptiedSpanKeepsTheCommitRecordsOfItsLeftover` and `TestAnEmptiedSpanKeepsTheIntentsOfItsLeftover`. Each lost its key before the fix.
