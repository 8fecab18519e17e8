# One missing, empty file cost a node all of its data

**How it showed.** An independent tester of [the fix for the format's marker](lost-format-marker-stops-a-node.md) did what that entry names as a cause, and deleted every empty file of a stopped node.
That includes `store/data/marker.manifest.*`. The node gave up all its replicas, although its manifest, that file's copy and all tables were sound. As the only node, it could serve no key.

**Cause.** Only that marker says which manifest is the current one. Without it Pebble finds no store, and the salvage, like `drover recover`, took the manifest for lost.

**Fix.** A salvage puts the marker back. It names the newest manifest, and only if `SYNCED` shows that this one has been synced. An older manifest would lack durable writes, so in any other case all is given up as before.

**Cost.** None. A node whose `LOCK` has gone with the other empty files [counts as a copy](../../docs/failures.md#copies-of-a-directory), as before.

**Test.** `TestLostMarkersCostNothing` and `TestALostMarkerDoesNotBringBackAnOlderManifest`. On real processes all 3,000 keys read again, also in a directory that 0.1.0 had written, and 0.1.0 could go back to it.

**Independent test.** The first test fails with the fix undone, and the second without the look at `SYNCED`. A real node, of this version and 0.1.0 by turns, was killed as it changed its manifest, and then lost its marker, 128 times.
In some runs the newest manifest was also cut short or deleted, or `SYNCED` was zeroed or put back to an earlier state, as a stand-in for a power cut. It served the latest values 61 times, nothing 67 times, and never an old one.
It served nothing where the newest manifest was not yet synced, or damaged without a copy, or `SYNCED` did not vouch for it. Three nodes that had all lost their empty files kept every key.
