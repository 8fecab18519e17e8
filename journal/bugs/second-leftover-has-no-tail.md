# A second missed split of one range lost the last good copy of its part

**How it showed.** In the simulator. A node still kept a leftover of a range, with its tail, when [it missed another split](snapshot-replaces-last-copy-of-a-part.md) of that range which it had helped to commit.
The other copy of the new part was damaged, and the part never answered again.

**Cause.** A tail's log took its ID from the range, so a range had one tail on a node, and the first leftover kept it.

**Fix.** Tails are numbered, and name their range in their state. Each leftover has its own.

**Test.** The script `second_missed_split_keeps_its_tail`.
