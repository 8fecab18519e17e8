# Bad sectors in the Raft log keep a node restarting for ever

**How it showed.** `tools/blockfault -files 'store/log/*.seg' bad-sector`: with one bad sector, the node logged "cannot read the raft log, and will start again" without end. With over 64 bad pages in a
segment it did so by design.

**Cause.** Readahead put the sector in a large folio, every page of which then failed. Over 64 failed pages were always taken for an outage.

**Fix.** After a failure the file is dropped from the cache, and read page by page without readahead. A segment that has over 64 bad pages at every try for two minutes, while the disk passes its probe
and the mark reads, is damaged. The store is then set aside, and the node joins as a new one.

**Test.** `TestASegmentThatStaysUnreadableRetiresTheStore`. The folio needs a real kernel and device, and so has only that scenario and `log-rot`.
