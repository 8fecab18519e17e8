# A second `restore` deletes the record of the first

**How it showed.** The command was started again while the first had written nothing. While the second checked the backup, the first wrote some keys and was interrupted. The second then failed with "the cluster is not empty".
The cluster had 512 of 100,000 keys, `status` showed no restore, and none could be resumed.

**Cause.** The second run took the keys for a client's, and deleted the record.

**Fix.** Keys that appear under the record of the same backup are that restore's, and the run goes on, as any resumed one does. The record of another backup is first only given a new owner, which stops its writes.
It is replaced only if the cluster is then still empty.

**Test.** `TestASecondRestoreDoesNotDeleteTheRecordOfTheFirst`.
