# Ordinary calls destroyed collections, and keys that looked like pages were deleted

**Who found it, and how it showed.** Five independent tests of 0.5.0, with no fault:

| The call | What happened |
|---|---|
| The Go client's `Append`; a move of a key by `Transact`; a sweep of `Scan` and `Expire` | Each ruined a hash |
| `DeleteRange` of 0.4.0's client | It ruined a list outside its span, 3 of 3, and 23 of 40 queues that were being pushed to |
| `APPEND`, `GETDEL` or `GETSET` through a node that had yet to join | It applied to a list, 18 of 18 |
| `MSETNX` of a value with the head's mark | It became a stream. Reading that took nodes with `--memory 256MiB` to 803 and 1,047 MiB |
| A restore while nodes of 0.4.0 led, and `RENAME` | 9 of 12 lists were damaged |
| A key of 0.4.0 with the page's tag; a value with the mark | The key was deleted after the upgrade, and from a restored backup. The value could not be read |
| A list whose whole key is the tag | 2,039 pages outlived `FLUSHDB` |

**Cause.** The marks were public, and only the Redis port refused them, for some commands, once it knew the cluster's version. The collector went by the shape of a key alone.

**Fix.** [One check for all requests](../decisions/guarding-collections.md). The Redis port asks for `IfString` whatever version it has heard of. A stream's entry with more fields than a command can have counts as damage.
A restore refuses collections while a node is older than 0.5.0.

**Tests.** `TestNoClientSeesOrChangesAPageOrAHead`, `TestOlderDataWithAMarkIsKeptAndNamed`, `TestABackupWithCollectionsIsRestoredDuringAnUpgrade` and
`TestCollectionsOfThePreviousReleaseRollForwardAndBackUnderLoadAndFaults`.
