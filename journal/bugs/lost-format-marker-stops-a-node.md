# One missing, empty file made a node exit at every start

**How it showed.** An independent tester of the core deleted `store/data/marker.format-version.*` of a stopped node, as a repair of the file system or a tool that drops empty files might. The node exited at each start. Every other kind of file was healed.

**Cause.** Pebble takes a store with data and without that file for one whose creation failed. That error was not counted as damage.

**Fix.** The file is put back, at a start and in a salvage. It holds nothing, and every version has written the same format.

**Cost.** None. A later change of Pebble's format must choose the old one here.

**Test.** `TestALostMarkerOfTheFormatCostsNothing`. The tester's node now starts with its data.

**Independent test.** The test fails with the fix undone. On real processes, all keys read after the marker was deleted: after a kill, beside a damaged or missing manifest, without `OPTIONS`, and in a directory of 0.1.0, which could also go back to it.
A tool that drops empty files drops the manifest's marker too, and [that cost all the data](lost-manifest-marker-costs-all-data.md).
