# After a recovery, a restore of a prefix exited with 0 and left torn collections

**Who found it, and how it showed.** An independent test of the operator's tools interrupted a restore, lost two disks, recovered, and ran the restore again. It succeeded, and 1 to 2 of its 30 hashes were damaged, 2 of 2.

**Cause.** Their heads had survived, and their pages had not. A restore changes no key that exists. So it is with any `--add` after a recovery, which the manual advises.

**Fix.** In a cluster that has had a recovery, the check adds up the [balance](per-key-backup-tears-collections.md) of each collection that it finds in the target. One that is off while its head stays the same is torn.
The restore loads the rest, and then fails and names those. It does not replace them: what is left of one may be newer than the backup.

**Cost.** Such a restore reads those collections once. It cannot judge one that changes during three readings.

**Test.** `TestARestoreOfAPrefixNamesTheCollectionsThatARecoveryHasTorn`.
