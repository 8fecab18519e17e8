# A restore of a prefix shows parts of transactions

Status: open.

**Who found it, and how it shows.** An independent test of default settings: during `restore --prefix`, an `MGET` saw half of an `MSET` of the backup. Once the command has ended, all is there.
By reading: a part that is loaded again after a failure also brings back a key that the first try wrote, and a client has deleted since.

**Cause.** The keys are written one by one, into ranges that serve.

**What would fix it.** A backup does not know which keys a transaction wrote, so only all keys at once will do, and one transaction ends at 16 MiB. That leaves a fence around the prefix.
The gate of a whole restore closes whole ranges, and its numbers belong to that restore's record. A fence would be new state of each range, to be carried through splits, merges and recoveries, and would keep clients out if the command died. It has not been built or tried.

**Test.** `TestARestoreOfAPrefixShowsNoPartOfATransaction` fails, as expected.
