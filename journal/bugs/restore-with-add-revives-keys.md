# A restore with `--add` can still bring back a deleted key

Status: open.

**Who found it.** An independent test of [the receipts](prefix-restore-shows-parts.md).

**How it shows.** A key is missing when the restore looks. A client then sets it and deletes it, before its batch is written. It gets the backup's value, with no fault.
And while one node ran 0.5.0, 9 of 380 deleted keys came back, in one of four runs with kills and pauses. None of 1,452 did with new nodes alone.

**Cause.** A batch asks only that each key be absent, and a delete leaves no trace. The second is inferred: a node of 0.5.0 loads without receipts.

**Not tried,** for lack of time. The look could watch each missing key, and its batch demand that it is untouched. But a watch fails for nothing after a change of leader or a split, and then says nothing of the key.
The second would end if `--add` gave parts only to nodes of this version, or waited for the upgrade.

**Test.** `TestARestoreWithAddRevivesNoKeyThatAClientHasMadeAndDeleted` is expected to fail.
