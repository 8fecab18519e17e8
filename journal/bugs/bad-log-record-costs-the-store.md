# A bad sector among the records of the Raft log costs the store at a start

**How it showed.** A sector of a stopped node's log became unreadable, or more than one bit of its records or any of `MARK` changed. The next start retired the store. A cluster of one node needed
`drover recover`, and lost writes if the sector held entries that a crash had left unflushed. It was found as what [the mending of one bit](one-bit-of-the-log-costs-the-store.md) had left.

**Cause.** The log had one copy of each record. Nothing says which ranges had records in the lost bytes, so any of them may have lost a vote or an acknowledged entry.

**Fix.** After the mark, `MARK` holds the exclusive or of all the log's pages of 4 KiB, and a second mark (`raftlog/parity.go`). They go out in the write that the mark needed anyway, so they cover every frame that
was acknowledged. If replay stops at damage, `Open` rebuilds the page from all the others, and starts over. The frames' own checksums must then hold. The page is written again, and its segment is dropped like any damaged one.

Version 0.1.0 reads and writes only the first mark. The second says which frames the parity is of, and the first [whether that version has run since](parity-drops-writes-of-the-first-version.md), so it needs no gate.

**Cost.** Each sync writes two pages of `MARK` in place of one, and passes over its frame once more. There is no further sync. In three interleaved runs of `BenchmarkSteady` on a very busy VM,
the median sync took 495 to 612 µs, against 477 to 503 before. A cluster's throughput was not measured.

These still retire the store: damage in two pages; a bad page in the last frame, if [a power cut has torn its parity](torn-parity-mends-nothing.md); one beside a parity that 0.1.0 has left behind; an unreadable page at the log's end that holds nothing acknowledged; and a sector with records that cannot be written again.

**Test.** `TestABadSectorInAStoppedLogDoesNotCostTheStore`, the tests in `raftlog/parity_test.go`, `TestABadSectorOfTheLogCostsALoneNodeNothing`, and the simulator's `TestBadPages`. The tests of what damage costs without a parity [now drop it first](../measurements/test-changes.md).

A tester cut the power under load on real file systems, with either version at each boot and bad sectors in between, and lost no write so. A case aimed at going back [did lose one](parity-drops-writes-of-the-first-version.md), which is mended.

Such a run once failed on btrfs, with an unreadable blob file. Another tester repeated that, and found the fault in `tools/blockfault`: it took btrfs's own addresses for the device's, and spoiled sectors of other files.
With that corrected the runs pass. That tester also found [rot that the scrub passed over](rot-between-frames-spoils-the-parity.md).
