# A remembered place gave another key's value

**How it showed.** By reading the code, while warming was being changed to rely more on the key index's places. A test of the engine then read key `0063` and got the value of `0122`. It was not seen on a running cluster.

**Cause.** The key index remembers where a key's value is, as a file, a block and a row, until the key is written. But a compaction may copy the value to a new file without any write. That was thought harmless:
the old file has the same bytes until it is removed, and a rewrite leaves an empty row or no block, either of which sends the read to Pebble.

There is a third case. A rewrite leaves out the dead rows *at the end* of a block, and puts the next live block's rows right behind. So it took all of these:
1. A block whose first values belong to one table, and whose last to another.
2. A compaction that copies the values of only the second, as one does at `maxValueFiles` or beside a snapshot's tables.
3. A rewrite of the old file, which joins that block with a later one. Both must fit into 2 KB.
4. A miss in the row cache, and a value of the very same length at that row. Values of one fixed size always are.

The wrong value then entered the row cache. From there a leader could have built a write on it, or sent it in a snapshot. It dates from `d9b49a17`, which is in 0.3.0.

**Why our checks missed it.** The tests of places had values of 4 and 8 KB, each alone in its block. The workload's values have 160 lengths.

**Fix.** The reader of a rewritten file refuses a row that reaches into the next former block (`ValueIndex.reachesNext`). The file's own index says where that begins, so no format changes, and a file that was never rewritten pays nothing.
Forgetting all of a file's places at its rewrite would also do, but would visit every page of the key index, and send the live ones through Pebble again.

**Cost.** That one check for each read of a rewritten file. It was not timed.

**Test.** `TestAPlaceThatARewriteHasFilledAgainGivesNoOtherKeysValue`. Without the fix 7 of 20 single rounds failed, and the test has ten. With it none of 60 did.
