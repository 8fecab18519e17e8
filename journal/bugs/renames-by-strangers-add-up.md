# Renames add to a key's time while no process sees the key twice

**Closed as a limit.** It only makes keys late, and no process can take back time that its clock did not span. An independent attack on that argument failed.

**How it shows.** A review of the manual found that [the first fix](renames-lengthen-a-time-to-live.md) had left a condition in place of a bug. It shows in a model of the rule, and was not tried on real nodes.
A key with 100 s to live is renamed every millisecond, by nodes that have forgotten it each time. It never expired.

**Cause.** Each rename adds the time that it takes, and only a node that knows the key from before can take that back. The anchor held the first node's note for good. The others' notes are in memory, which keeps 14,000 to 28,000.

**Fixed for nodes that forget.** An anchor now counts the renames by nodes that may have forgotten it, since its own node last saw it. At a limit, such a node puts in its own note, and doubles the limit.
The key is then late by 54, 239, 200 and 526 ms with 1, 2, 3 and 20 nodes. Nodes that have dropped no note do as before. The anchor is no longer: the process's ID has 48 bits, where it had 64.

**What is left.** If every rename is the first by its process, no clock spans two of them. That takes a restart or a new node for each, and hundreds of those to add a second.
With many more than 20 nodes that all forget, the key can also gain over a second before one of them sees it again.

| Not built | Why not |
|---|---|
| Ask the first range's clock | Each rename would need a third range to be up, and a range without deadlines does not count its outages |
| A date in the anchor | Nodes need not agree on the date |

**Tests.** `TestRenamesAddNothingUpOnNodesThatForgetTheKey` passes. `TestRenamesByStrangersAddOnlyTheirOwnTime` checks the bound for the rest.
