# The log's spare file took a full disk's last room

Status: fixed.

**Who found it.** Our own runs of an independent test of full disks, while we tried [another fix](cramped-salvage-frees-nothing.md).

**How it showed.** Another file left a node 22 MiB, under load and kills. Its free space fell to 5 MiB and then to none, and it stopped because its log could not be written.

**A wrong guess.** The first three runs without [the earlier rewrites of values](slow-follower-fills-its-leaders-disk.md) had no such stop, so we suspected those. A look at each directory every 20 ms showed that only the log grew, with and without them.

**Cause.** A log without a spare filled one of 16 MiB, however little room there was. If that did not fit, it took the last byte before it failed.

**Fix.** A scarce log makes no spare that is larger than its copy room, which is at most a quarter of the free space. It still reuses the segments that it frees.

**What else was seen.** In four runs with the fix, one node still stopped once, and came back. Its log took 24 MiB within 0.2 s. We did not find out whether that was entries or a spare, begun before the log knew of the shortage.

**Cost.** Such a log may append to a growing file, whose syncs are slower. It also has less room set aside against a program that takes the last byte.

**Test.** `TestAScarceLogFillsNoSpareThatItHasNoRoomFor`.
