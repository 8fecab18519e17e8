# One bad sector in a small file makes a node exit at every start

**How it showed.** `tools/blockfault -files 'sightings.json,roster.json,store/data/SYNCED,identity.json' bad-sector`: for each, the node exited with `input/output error` at every start.

**Cause.** A failed read of the JSON files was passed on, so that an outage would not cost them. `SYNCED` was overwritten in place, for which the kernel must read its block.

**Fix.** A file that cannot be read, on a disk that [passes its probe](outage-retires-sound-stores.md), is treated like one that fails its checksum. `SYNCED` is made afresh with each manifest.

**Test.** `TestABadSectorIsDamageAndAnOutageIsNot`, `TestABadSectorInTheExtentFileDoesNotStopEveryStart`, and that scenario.
