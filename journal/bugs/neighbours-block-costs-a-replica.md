# A sound replica is given up with its neighbour's bad block

**How it showed.** A bad block begins with the first key of a range. The replica before it was given up too, although each of its keys could be read. A larger cluster copied it again; if it was the only copy, it was down until `drover recover` had run,
which then counted its last keys as lost. The same could befall the keys that begin just after a bad block.

**Cause.** A table's index has only some key between two blocks. So Pebble reads the next block to find where a scan ends, and nothing showed that a bad block held no key of a given replica.

**Fix.** Each entry of a table's index now also has the first and last key of its block, as a block property (`engine/blockbounds.go`). A salvage and `drover recover` scan with a filter that skips the blocks outside the scan.
A replica is still kept only if a scan of it has succeeded.

**Cost.** Tables have a new property. It needs no gate, since Pebble ignores properties that it is not asked about, and so 0.1.0 reads them. With random keys of 20 bytes, an index is three times as large: 3% of its table, where it was 1%.
It takes that much more of the block cache. The data grew by 2.3% with values of 100 bytes, and by 0.06% with values of 1,000.

**Limits.** A table that 0.1.0 wrote lacks the property until it is compacted. Only the first 123 bytes of the two keys are kept, or long keys would make an index as large as its data.
So a range whose bound agrees that far with a key of the bad block still counts as touched by it. Both have since been [mended for the most part](bad-block-without-bounds.md).

**Test.** `TestABadBlockSparesTheReplicaThatEndsBeforeIt` and `TestABadBlockSparesTheKeysThatBeginAfterIt`. `TestBlockBoundsHideNoKey` checks that the filter skips nothing else.

**Independent test.** An independent tester gave a cluster of one node 150,000 random puts and deletes, in about 50 ranges, with keys and bounds on both sides of 123 bytes. Some runs went from 0.1.0 to this version and back.
Bits were then flipped in tables, twice over, and all keys were compared with a model after each salvage and each `recover`. In seven runs, no key was missing, old or back from a deletion, outside the spans that `recover` listed as emptied or damaged.
0.1.0 read, verified and salvaged stores that this version had written to. Both tests of a bad block fail without the property.
