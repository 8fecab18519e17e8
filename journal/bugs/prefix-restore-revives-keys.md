# A restore of a prefix brought back keys that were deleted while it ran

**Who found it, and how it showed.** An independent test of default settings. `--prefix --add` was to bring back two keys of 60,002. A client deleted 100 others after the first was back, and 92 and 80 of those returned.

**Cause.** Each key was put if it was absent when its turn came.

**Fix.** The check of each part, which precedes all writes, also scans the target, and answers with a bit for each record that is there. The load leaves those out.
A key that is deleted before the check has passed it still comes back, as it would had it been deleted just before the command.

| Other ways | Why not |
|---|---|
| A ticket for each missing key, as heads have | Two writes for each key, and no room for the ticket of a key of 4 KiB |
| Close the prefix | The prefix would no longer serve, and ranges do not end where it does |

**Cost.** One scan of keys for each 1,000 of a target that is not empty, in place of a logged write for each. The command holds a bit for each key. A node of 0.5.0 neither looks nor leaves out.

**Test.** `TestARestoreOfAPrefixRevivesNoKeyThatIsDeletedWhileItLoads`. [Something is left](prefix-restore-shows-parts.md).
