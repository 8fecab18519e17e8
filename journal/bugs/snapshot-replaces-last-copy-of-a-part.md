# A snapshot of the left part replaced the last good copy of the right part

**How it showed.** In the simulator. n2 stored a split and stopped before it heard of the commit, while n3 was far behind. n1 applied the split, and lost the right part to a bad block. n2 returned to a snapshot of the
left part, and the right part never answered again.

**Cause.** That of [the missed split](missed-split-deletes-the-other-part.md). The snapshot also reset n2's log, which held the split from which the part would have been born.

**Fix.** The old data stays as a leftover, and its unapplied entries are copied to a log of their own, its *tail* (`store/tail.go`). The node tells the other replicas of each part that the tail would make that it is absent.
One that has lost its data then asks it for a snapshot. Only that one entry names the part's ID, so any sign of the part proves that the entry has committed. The node applies the tail, and the part is born as on a node that lags.

The snapshot's span is no such proof: another leader may have split at the same key. Holding back the snapshot was tried, and kept unrelated ranges down for as long as a voter was away.

**Cost.** A tail is at most 16 MiB, and the loop may read it from the disk. Its log has an ID with the top bit set, and no replica, so 0.1.0 carries it along unread.

**Test.** The scripts `damaged_part_outlives_its_whole`, `removed_whole_keeps_its_part`, `tail_outlives_damage_to_its_whole` and `split_that_never_committed_stays_unborn`,
and `TestAPartThatIsBornFromALeftoverEqualsTheOthers`.
