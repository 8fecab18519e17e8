# A Redis write behind a read of its key was refused for a stamp that was too high

This came with [stamps](../decisions/stamps.md), and was in no release.

**How it showed.** An independent tester wrote through a node that had no replica of the range, and stopped the range's three nodes for 130 s. Once all was healthy again, a pipeline of `GET k` and `SET k` ended after 2.4 s with
`TRYAGAIN … no longer remembers writes so old`, in both ranges that were tried. The next one was served, and so was a `SET` on its own. The error was true.

**Cause.** The router gave a chain a stamp before every send, but read the range's clock only before a write. So a leased read brought a stamp that was counted on from a reading of any age. A chain's stamp never falls,
so the write behind the read kept that, and the leader refused it as over 125 s ahead. The guess also gains 4% on the range's clock, so 50 minutes without a write would have done as well as the outage. That was not run.

**Fix.** Only a link raises a chain's stamp. It costs nothing.

**Test.** `TestALeasedReadLeavesNoStampForTheWriteBehindIt`. The tester's case is now served at once.
The tester of [a restart on a jammed link](restart-forgets-a-jammed-link.md) reran it, with the same result.
