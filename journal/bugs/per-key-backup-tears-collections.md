# A backup per key tore collections, and its check called it sound

**Who found it, and how it showed.** An independent test of collections. One client pushed to and popped from a list of 4 MB. `backup --per-key`, `restore --check` and the restore all exited with 0, and the list was damaged, 3 of 3.

**Cause.** The head and the pages are read by different scans, perhaps on different nodes.

**Fix.** A link names its page's number and revision. So a tree is whole if the hashes of its pages add up to those of its links (`tree.Balance`), and that sum can be taken in any order and in pieces.
Each node adds up what it writes or checks, and the command joins the trees that cross parts. A backup that has torn one fails before it writes its manifest. A check of an older one fails. A restore loads it, so that the rest is not lost, and exits with 1.

| Other ways | Why not |
|---|---|
| Read each head again after its pages | It finds nothing in backups that exist, and fails for a write after the last page too |
| Read each collection from one view | Across ranges that is the ordinary backup |
| Fall back to that by itself | It can double the room on disk, which may be why `--per-key` was given |

**Cost.** Each page is parsed once more. A large collection that is busy always fails a backup per key. For nodes of 0.5.0, which make no sums, the command reads their parts itself.

**Test.** `TestAPerKeyBackupFailsRatherThanTearACollection`, and `TestATreeIsToldFromAStray` for the sums.
