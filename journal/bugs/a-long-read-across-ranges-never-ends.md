# A long read of a collection that lay in two ranges never succeeded

**Who found it.** The independent check of collections. Two copies of lists that it had cut on purpose seemed to differ once, and it went on to time such reads. No release had it.

**How it showed.** `LRANGE l 0 -1` of 4 MB got `TRYAGAIN` every time, on an idle cluster, with the reason that its keys kept changing. The manual allows 16 MiB. Every collection that outgrows half a range is cut so.

**Cause.** A program reads a page outside the range of its first key by a round trip, and a tree asked for one page at a time. About 4,500 fitted into a command's time, on loopback.

**Fix.** A pass over leaves, or the copy for `RENAME`, announces 16 of them at once, and the program reads those side by side. It begins only after 16 leaves, so a pass that ends early reads at most twice what it needs.
Pages in the first key's range are read as before.

| A list of 500-byte elements, on four nodes of a shared machine | In one range | In two, before | After |
|---|---|---|---|
| 0.5 MB | 0.04 s | 0.4 to 0.6 s | 0.1 s |
| 2 MB | 0.1 s | 1.6 to 1.9 s | 0.3 s |
| 4 MB | 0.2 s | Never | 0.6 to 0.9 s |
| 7 MB | 0.3 s | Never | 0.9 to 1.3 s |

A scan of the pages' span would need fewer trips, but pages are numbered as they are made, and so do not lie in order. It was not tried.

**What is left.** A command that looks up or changes thousands of scattered members, as a long `HMGET` or `SINTER` does, still reads their pages in turn. The manual says to take it in pieces.

**Test.** `TestALongPassOverPagesInAnotherRangeEndsInTime`, in virtual time. It also bounds the reads of short passes.
