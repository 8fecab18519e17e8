# The only log with the lost writes is overwritten, and nobody is told

**How it showed.** An old B had [helped C to lead](copy-of-blocks-votes.md) while A was down. A returned and caught B, but then followed C, which overwrote its entries. `wait` and `verify` usually passed.
If A had recorded the commit, the range stayed down instead, and nothing said why.

**Cause.** Raft takes a conflicting entry for one that never committed. Catching B said nothing of what B had already done.

**Fix.** Both histories may hold confirmed writes, and no program can merge them. So neither is overwritten (`replica/fork.go`).

- A sighting now includes the store's four boots before. Two witnesses compare sightings when either starts, connects or refuses a store, and so find a store that one admitted after it had forgotten what the other saw. That store need not be up.
  A boot that began [in doubt](copied-directory-votes.md) is marked in its nonce and does not count, since it decides nothing alone.
- Each replica that shares a range with such a store guards its whole log, until it has caught up with a leader. Committed entries are always guarded.
- If a leader, a snapshot or a removal would take guarded entries, the node sets its store aside whole, and lists the spans in `lost-writes.json`. `status` shows a `Warning` until the operator deletes that file, and the store is kept as long.
  If no leader was elected without the writes, nothing conflicts, and nothing is lost.

The copy retires too, so their ranges usually lack a majority. The warning then points to `drover recover`, which goes on from one of the two histories and lists the spans.

**Cost.** That outage, also where the entries had in truth never committed. A node that learns of the copy only after its log was cut, which takes a partition and an entry whose commit it had not heard of, still warns,
but its set-aside log no longer serves that entry. An operator who has vouched for an old copy with `trust-copy` is warned only if committed entries conflict. `sightings.json` is about four times as large.

**Test.** `TestAForkIsKeptAndReported`, `TestEntriesThatMayHaveBeenConfirmedAreNotOverwritten` and `TestTwoWitnessesFindAFork`.
