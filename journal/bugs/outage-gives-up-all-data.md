# A few seconds of failed reads make a salvage give up all of a node's data

**How it showed.** In `tools/blockfault -for 10s read-outage`, nodes logged "giving up all of this store's data" about 3 s into the outage. One exited 21 times, since a file did "not read back as it was just written".

**Cause.** The salvage tested the disk by reading its own note, which it had just written, so the page cache always answered. A test that came just after the outage had ended
would also have condemned the reads before it. The exit came of an `EIO` that was not wrapped.

**Fix.** The test passes the cache. A read counts as damage only if it fails again after a test has succeeded, and once a test has failed, nothing that this attempt has found is believed. The
same holds while `drover recover` reads kept files. A salvage that cannot read its own files waits.

**Test.** `TestAnOutageCostsNoReplicaAlthoughTheNoteIsCached`, `TestAnOutageOfAnyLengthDuringASalvageCostsNoReplica`, `TestASalvageWaitsIfItCannotReadBackItsOwnFiles`, and that scenario.
