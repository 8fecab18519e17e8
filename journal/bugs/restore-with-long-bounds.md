# A sound backup cannot be restored if its ranges' first keys are long

**How it showed.** 1,500 ranges began at keys of 2 KB. A restore into a node of 128 MiB failed each time, with "the node holds too many requests".

**Cause.** All splits went in one request, and a node takes one of 1/64 of its memory at most. The spans of one part, which go with the request to write or read it, could pass that limit too.

**Fix.** No request has over 512 KiB of keys. The splits go in several, each of every so many keys, so that the first already spreads the ranges. A backup asks for fewer spans at a time.
If an earlier backup has a part with too many, one span that covers them stands for them, and the part's checksum vouches for the rest.

**Test.** `TestABackupWithLongRangeBoundariesRestoresIntoASmallNode`, `TestABackupWithBoundsThatAreNoLongerWrittenRestores` and `TestEverySplitThatANodeTakesIsInOneSmallCall`.
