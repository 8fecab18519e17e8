# Its own garbage gets a small collection cut among its pages

Status: open.

**Who found it.** An independent test of the core.

**How it shows.** A sorted set of 0.4 MB is rebuilt by `ZUNIONSTORE` four times a second, in ranges of 8 MiB. Within 20 s a range begins among its pages (2 runs of 2), and it is [slow from then on](a-parted-queue-stays-slow.md).
At the default size that takes 128 MiB of garbage under one name.

**Cause.** The search for split keys counts all pages of a name as one collection, the dead ones too.

**To do.** Count only the pages of the head's ID, or ask the collector first.

**Test.** `TestASplitCutsNoSmallCollectionForItsGarbage` is expected to fail.
