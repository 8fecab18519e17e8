# A few seconds of failed reads retire sound stores

**How it showed.** `tools/blockfault -for 10s read-outage`: three disks fail every read for 10 s, and no byte is harmed. All three stores retired, with "MARK is missing or fails its
checksum", and no key was answered until `drover recover`.

**Cause.** The log tells a bad sector from an outage by reading another file, whose first page it has asked the kernel to forget. The kernel keeps a page that is part of a larger folio, so
memory answered. A running log made no such check at all, and took what it was reading for lost.

**Fix.** A failed read of the log, at a start or later, counts only if a new file can be read back past the cache (`direct.Probe`), and the read then fails again. Otherwise the node starts again as itself.
The older check stays, and drops the whole file: it is all there is on a disk too full for the probe.

**Cost.** A write and a sync of 64 KiB for each read that has failed six times.

**Test.** `TestThePageCacheDoesNotVouchForADiskThatReadsNothing`, `TestAnOutageLosesNoEntryOfARunningLog`, and that scenario.
