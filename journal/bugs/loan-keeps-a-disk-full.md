# Nodes that had been deep in their reserves refused writes for good

**How it showed.** `TestFullDisksServeReadsAndDeletesAndGetTheirSpaceBack` failed once, after an unusually quick fill. The deletes had freed their space, and two of three nodes still called their disks full 90 s later. 17 more runs passed.
Taking each disk to 44 MiB for 300 ms repeated it in three runs of three: 244 MiB of 384 were free, and 120 are enough. The code was the same in 0.2.0.

**Cause.** The log [lends its retention](../decisions/full-disk.md#a-node-deep-in-its-reserve) to such a node, which goes on counting it as used. All 128 MiB were counted, but the log keeps its newest files, and still took about 115. So those were counted twice.

**Fix.** Only what the log's files have really given up counts as lent.

**Test.** `TestNodesThatWereDeepInTheirReservesTakeWritesAgain`, which fails without the fix.
