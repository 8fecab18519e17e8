# A resumed restore with `--add` brought back keys that clients had deleted

**Who found it, and how it showed.** An independent test of backups. While `restore --prefix --add` wrote, a client deleted 100 live keys and popped 2,000 jobs. The command was interrupted and run again.
It exited with 0, and all 100 keys and 2,000 jobs were back. Without the interruption none was.

**Cause.** [Which keys the target had](prefix-restore-revives-keys.md) is only in the command's memory. A second run looked anew, and took what clients had deleted since for what the mistake had.

**Fix.** A run with `--add` says so in its record, and no run goes on from such a record, with or without that flag. The refusal says what to do, as does the error of a run that fails.
The mark is `Unproven`, which 0.5.0's nodes already keep. A command of 0.5.0 does not set it, so a resume that has `--add` itself is refused too.

| Other ways, judged by reading | Why not |
|---|---|
| Store the bits | A bit for each key is 12 MB for 100 million, in the system range and in a new format. Nor could a run tell a target that was [cleared again](resumed-prefix-restore-forgets-deletes.md) from clients' deletes |
| Skip the parts that were loaded | The others have live keys too |
| Resume if the target is empty | Workers may have emptied every queue |
| Look only at the second command's flag | A resume needs no `--add`, so leaving it out would get round the refusal |
| A new field in the record | A node of 0.5.0 would drop it, and the next change of the record would fail |

**Cost.** After an interruption the operator must dismiss the restore and choose. A new `--add` still brings back all that the target lacks, as the manual says.

**What is left.** A resume without `--add` writes again a key that the first run wrote and a client has deleted: [that is open](prefix-restore-shows-parts.md). So does one that leaves out the `--add` with which a command of 0.5.0 began.

**Tests.** `TestAnInterruptedRestoreWithAddRevivesNoKey` failed before, with 3 keys for 1.
`TestAPrefixIsRestoredBesideCollectionsAfterAKill` counts the pages that must outlast the collector, and resumes beside collections that clients have changed. With a collector that ignores the record, 0 of 99 were left.
