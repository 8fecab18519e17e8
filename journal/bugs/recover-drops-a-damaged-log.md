# `drover recover` uses nothing of a log with one bad sector

**How it showed.** A cluster of one node crashed, and a sector of old entries in its Raft log was lost, or its `MARK`. The store retired. After `drover recover` a confirmed write was gone, although its entry was sound.

**Cause.** A recovery opened a retired store's log as a node does, all or nothing.

**Fix.** `raftlog.OpenRemains` reads each stretch between the damage as a log of its own, since a replay can start at any frame. The recovery draws on those as on the logs of different nodes. It needs neither the mark nor the
chain of files: a header gives its position, and its checksum the salt. Such a log is also read page by page now, [as a node's own is](bad-log-sector-restarts-for-ever.md).

**Cost.** A damaged log is read up to four times.

**Test.** `TestRecoverReplaysWhatIsLeftOfADamagedLog`, `TestTheRemainsOfALogLackOnlyTheFramesThatAreDamaged`, `TestTheRemainsOfALogHoldOnlyWhatWasWritten`.

A tester read the fix for entries that were never written, and for writes to the kept log, and found none. Its tests fail without it.
